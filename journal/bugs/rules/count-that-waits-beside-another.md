# A count of steps that waited lost those steps, if its trigger had other values (seed-7180100001391)

**Found by** the property test, once in 21,000 new cases.

**How it showed.** With no fault, three of eight violations of `when ... C(v[]: y) must be followed by E(y) ... within 1 steps` had neither a report nor a gap.

**Cause.** A count that must wait, here for a Kafka producer to learn its offset, is not noted, so that the next one begins at the same place.
But a trigger that watches takes all time up to its last visit as quiet. That flag is one for all its sets of values, and any one of them set it.
So the count that had waited went on behind the steps that it had seen. A `when` sequence with several sets of values has the same flag.

**Fix.** The flag is set only if no set of values still owes a count.

**Wrong guess.** The shrunk case has a send of `A` inside the window, so the verifier was suspected first. But `A` is no `Base`.

**Test.** `RareCasesTest`. The seed was seen failing.

**Cost.** While one count waits, the trigger's other counts go through quiet time again.

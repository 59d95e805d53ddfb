# The generated core

**The problem.** A step's receive touched 131 cache lines of the agent's own, in code that interpreted the plan: which role, which shape, which fields, and where.
A floor with only stamps and raw records touches 45 for a whole message. We expected one point of p50 for each 150 lines.

**The decision.** A `Recipe` is a Java record that holds all that a plan fixes for one role and one class of message. Its methods make the records.
`GeneratedWriter` calls them on a static final recipe, and each recipe that has been used 2,000 times gets its own copy of that class, as a hidden class.
The compiler trusts a record's fields, so the header, the ring's addresses and the fields' offsets become constants in straight code.
Until then a shared writer runs the same methods. So the shared and the generated writer are one source, and `ShortStep` is gone.

| Option | Why not |
|---|---|
| Write each writer's bytecode with ASM | A second copy of the logic, in a form that nobody can read |
| Generate at the first use | A new class runs in the interpreter, so a rare message would only get slower. The tests do this, to reach the writers |
| Define the class on the application's thread | A message would wait for it. The catalog's thread does it, within a second |
| Remove `Lane` too, as planned | It is the thread's state between hooks: a step, a relay, a transport. That depends on no plan, so nothing in it can be generated. It now holds the open step itself, and is each hook's token |

## What it gained

**The lines fell by a third, and `sharded` gained nothing in time. Generating gains nothing over the shared writer.** [The agent's time](the-agents-time.md) has the runs.
So the model of one point for each 150 lines is wrong, at least between 440 and 300 lines.

`bench/mirror footprint` on JDK 17, on a quiet machine, with one trace each. "After" includes [the framework's own traffic](the-frameworks-own-traffic.md).

| A message | Lines before | After | Target | Instructions before | After | Inlined lines, at most: before; after |
|---|---|---|---|---|---|---|
| `sharded` | 440 | 298 | 200 | 4,131 | 2,904 | 66; 50 |
| `accounts` | 1,334 | 758 | 300 | 20,103 | 11,665 | 341; 91 |
| `bookings` | 562 | 494 | 250 | 6,493 | 6,317 | 116; 172 |

On crowded cores the same code as "before" gave 424 to 451, 1,101 and 617, so a single trace can be a fifth off. With only the mailboxes and frames changed, `sharded` had 315.
So all later changes, the writers among them, took only about 17 more.

**The count itself had a fault.** On a busy machine a traced flow could end early, and the tool divided what it had seen by the whole flow. It now fails unless each flow has arrived.
JDK 17 also credits some 26,000 of the framework's instructions to an inlined hook in some traces. `--listing` shows each instruction, which is how both were found.

## The tests

`OpenStepTest` plays seeded steps by the general path, by shared writers, by generated ones, and changing among them, and demands the same bytes. `LaneTest` does so for the hooks.
The agent's whole-JVM tests generate each writer at its first use. They also pass with `-Dgenerate=false -Dlane-percent=70`.

Of 18 faults that were planted in `Recipe` and `OpenStep`, the two tests caught 15. They missed the date of an old cause, and two faults in a step's news, since no seed had an old stamp or a rule that counts steps.
`OpenStepTest` now has both, and catches those three.

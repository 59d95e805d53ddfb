# With early reads, the property test blurred every event's time

**Found by** the review of tests that had been made weaker.

**Cause.** The ground truth has a `persists` at its write, and the records at its confirmation. So cases with `EARLY_READS` gave the verifier 20 more ticks of tolerance, for all events.

**Fix.** The verifier is told when each write was confirmed. Windows and gaps go by that time, and order by the write. The extra tolerance is gone.

**What failed first.** 5 of 1,400 such cases, all for their chains. Three were the verifier's new slack for finding a late confirmation, which it also applied to the matches that a chain owes.
In two, a report named no assumption for a `persists` that was written before its trigger and confirmed after it. The verifier now goes by the confirmation there too, and all five pass.
An application that reads the journal's table by itself could still order those two.

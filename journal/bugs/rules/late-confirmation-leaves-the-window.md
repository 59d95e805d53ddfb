# A late confirmation put an early read outside its window

**Found by** tracing seed 161800001132, which had been listed as a true report that lacks a late match. The report was false.

**How it showed.** A query read an event at once, and the writer heard of its write later than the rule's `within`. `must be preceded by persists` was reported, and the report said that the event came "before" the trigger and outside the window.
The negated forms missed it with no gap. All ten forms that were tried went wrong: before and after, caused, with steps, and `then`.

**Cause.** A `persists` has the time of its confirmation. A window measured the distance between two clocks without its sign, so being read early counted as being late.
The verifier did the same, which is why the property test never saw a false report.

**Fix.** From a `persists` to an event that follows it, the distance keeps its sign. That is in one place in the engine, and one in the verifier. A report says so where a path goes against the clocks.

**A wrong guess.** We first took the verifier's count of late matches for the whole fault. It was wrong too, since it dated a `persists` by its write there. With that mended the seed still failed.

**Tests.** `EarlyReadTest.aLateConfirmationPutsNoReadOutsideTheWindow`, and `lab/finds/run late-confirmation-leaves-the-window`.

# A suspend before joining shortens the gap for the time unheard (skew-6)

**Found by** a reading of `Encoder`, and a run with a suspended machine.

**How it showed.** A JVM that could reach no monitor broke a rule 20 times. Its machine was suspended for 30 s, and then it joined. Its `ran-unheard` gap began 26 s after the violations,
so all 20 had neither a report nor a gap, in 2 of 2 runs. With a clock that ran on, the gap covered them.

**Cause.** `Encoder.checkApplication` and the hello's `unheardMicros` count back from the join by the monotonic clock alone, which stands still in a suspend. The wall clock was right throughout.

**Fix.** The start of any unheard time is a `Moment`, which has both clocks, and the earlier one counts. Notes in the spool folder did that already. It also covers a node that joins anew after it was disowned.

**Tests.** `DeadNodeSearchTest.aNoteIsToldByOneNodeThoughItsFirstFinderExits` covers `Moment`. Only `lab/finds/run skew-6` shows the bug itself, since a test cannot stop its JVM's monotonic clock.

**Cost.** A wall clock that is stepped ahead before the join makes the gap begin that much too early.

## If both clocks pause (skew-6-both)

The first guess was that this leaves no trace. It leaves one: the wall clock is behind cluster time at the join.

**Fix.** The gap before a JVM's first join begins earlier by that much.

**Tests.** `SenderTest.ownsUpToWhatHappenedBeforeItReachedAMonitor`, seen failing, and `lab/finds/run skew-6-both`.

**Cost.** A wall clock that is merely slow looks the same, and so does a cluster time that is ahead. A JVM that joins in time still has no gap.

**What remains (skew-6-fast).** If the wall clock was fast before, that much of the pause [cannot be told](../../decisions/what-clocks-cannot-tell.md) from a later start.
`lab/finds/run skew-6-fast` shows it, and is expected to fail.

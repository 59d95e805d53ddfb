# An answer that is as slow as a freeze was long hides it (ebb-1)

**Found by** the test of the fixes to clocks.

**How it showed.** A node was frozen for 0.4 s with its clocks, and for half a second its monitor's answers took 0.425 s. That gave 20 false reports and 20 silent misses, with no gap, in 2 of 2 runs.

**Cause.** [tide-1](tide-1-slow-answer-hides-a-freeze.md)'s fix waits only after an answer that seems slow both ways. This one seems to have come back at once from a monitor that read the ping late.

**Fix.** Only the upper bound of an answer counts for the wait. See [both sides](../../decisions/times-bounded-from-both-sides.md).

**Tests.** `PingsTest.slowAnswersDoNotVouchForAFrozenNode`, seen failing, and `lab/finds/run ebb-1`.

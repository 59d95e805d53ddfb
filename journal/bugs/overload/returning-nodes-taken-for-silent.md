# After a restart of all, sound nodes were declared silent while they queued

**Found by** `bench/surge/restart` on six cores, in one run of two.

**How it showed.** 5.5 s after the ledger's return, 60 of 100 nodes were silent, and 2 s later all were back. Each got a gap, and every partition a late pass on top of its replay. The gaps' marks took a tenth of the monitors' time in the ledger.

**Cause.** Agents got 4 s from the end of an outage. Cold monitors take in a fleet more slowly than that. The excuse of [an overload](../../decisions/own-lateness.md) did not hold, since nobody judged yet.

**Fix.** The grace goes on for as long as further nodes are heard again, and ends 2 s after the last. Each node counts once for an outage, so one that keeps stalling cannot prolong it.
Excusing all while any node still sends its backlog was rejected: with most nodes dead and one slow link, none would ever be silent.

**Cost.** A node that died in the outage is silent 2 s after the others' return, if that is later than the 4 s. The overdue gap covers the wait.

**Test.** `SilenceTest.afterAnOutageNoNodeIsBlamedUntilTheOthersHaveStoppedReturning`, which failed before. The next four runs of the script had no silence.

# Time was called checked late though a silent node's triggers in it were not (mix-3)

**Found by** the examination of mixed applications, mix-3.

**How it showed.** All monitors were frozen for 21 s. Meanwhile a job broke a rule 20 times and exited, and its agent gave up. The job's gap began 20 s after those triggers.
The gap of the time that was put aside held them, and said that it had been checked late with no trigger left unchecked.

**Cause.** A silence that is stated late [begins late](K4-gap-for-the-past.md), and leaves its earlier part to the gaps that cover that time. A late pass goes without a node that stays silent, and trusts that node's gap. Each relied on the other.

**Fix.** `LackGaps` does not mark a skip's gap if records are missing in it from before the start of an open gap. It is marked once the node has returned and been checked.

**Not chosen.** Letting the job's gap begin at its silence, as the script first demanded. That is a new gap for time that `checkedThrough` has long passed, which `SingleFaultsTest.noGapComesForTimeThatTheLeadersGapHasLongPassed` forbids.
The script now demands that each trigger lies under a gap, and that unless that is the job's own, no gap that holds it is said to be checked late. It fails with 0.4.0.

**Tests.** `LateDespiteSilenceTest.aSkipIsCheckedLateOnlyIfASilentNodesOwnGapHasItsTime` and `lab/finds/run mix-3`.

**Cost.** A partition's new owner may not know how early a silence was first stated. Then a skip's gap from before the takeover gains no `checkedLate` while that node is silent. Its reports still come.

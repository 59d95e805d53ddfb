# A removal left no majority

Found as operator-8 by the examination of the operator's tools.

**How it showed.** With two monitors down, a live one was removed. The change needed three of the four that were left, so it could neither finish nor be undone, and the cluster stopped.

**Cause.** The check counted seats, and not the monitors that run.

**Fix.** The monitor that takes the request asks each voter, and refuses unless the others that run are a majority. A monitor can die just after that, so the leader also starts no change
of voters whose result has no live majority. It waits, with the old voters, until there is one.

**Test.** `MajorityTest.aRemovalThatWouldLeaveNoMajorityIsRefused`. **Cost.** A removal takes up to 0.7 s longer if a voter is cut off.

# admin-15: coverage showed an application in the pauses between deleted nodes

**Found by** the test of upkeep, admin-15.

**How it showed.** Two runs with 20 s between them became one span once the retention had deleted their nodes.

**Cause.** `ForgottenNodes` is one span in which nodes may have run. `CheckedTimes` gave it as a time in which one did.

**Fix.** `running` has only the nodes that are still stored. The page draws the rest in the tone that it has for deleted time.

**Cost.** The time of a deleted node is no longer green.

**Test.** `CoverageTest.theTimesOfNodesThatOverlapAreOne`, which used to demand the false span, and `lab/finds/run admin-15`.

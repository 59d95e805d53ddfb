# turn-1: a lone monitor was removed with the only copies

**Found by** the examination of the fixes to membership. 0.4.0 has it too.

**How it showed.** A second monitor was added to a cluster of one, and the first was removed as soon as the second had its vote. The open matches were lost,
so 49 and 50 of 67 violations lay under a gap and had no report.

**Cause.** A removal waits until the copies are whole. They were, by the word from before the second monitor came: whole on the one that was leaving.

**Fix.** A monitor that runs is not removed while it is the only one on which the copies are whole. A replacement already had that guard.

**Cost.** That removal waits for the newcomer's copies. If it can never store any, stop the old monitor first.

**Tests.** `SuccessionTest.aMonitorThatHasTheOnlyCopiesIsNotRemoved`, seen failing, and `lab/finds/run turn-1`.

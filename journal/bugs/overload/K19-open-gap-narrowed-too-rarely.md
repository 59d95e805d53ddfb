# K19: the slower checking was, the more rarely the open gap narrowed

**Found by** the simulation's `BURST`, whose seed 1 failed after a change of the archives.

**How it showed.** At the burst's end, 0.138 of its middle was under no gap, where over 0.15 is demanded. The open gap began at 30.7 s, while all partitions had reached 35.2 s.

**Cause.** The leader narrowed the gap each time that 3 s more had been checked. At a third of the needed capacity, that is every 9 s.

**Fix.** It also narrows once 3 s have passed, if half a second more has been checked.

| Code | Failures among the seeds 0 to 59 |
|---|---|
| Before the change of the archives | 4 |
| After it | 8 |
| With this fix too, and other changes of that day | 2 |

**Cost.** A slow cluster stores as many empty parts of that gap as one that nearly keeps up.

**What is left.** Both remaining seeds have a third of the needed capacity. A skip puts 7.5 s aside, and the test reads a window of 10 s, so the share depends on where the skips fall. That needs faster checking.

**Test.** `WatchdogTest.itsOpenGapNarrowsAsOftenWhenCheckingIsSlow`.

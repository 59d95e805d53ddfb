# keep-2: successors that run for under a minute never end a killed node

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** A container with its own `/dev/shm` was killed. Four successors with its `spool` folder ran for 35 s each. After nearly three minutes its node was silent and its gap open, in 2 runs of 2. One successor that ran for 140 s ended it.

**Cause,** read from the code. A finder that lacks the ring gives others a minute. `DeadNodeSearch` keeps that wait in memory, so it starts anew with each finder.

**Fix.** The first finder leaves an empty file beside the spool, and the minute counts from that file's time. The spool's own time is that of its last write, which can be days before the kill.

**Tests.** `DeadNodeSearchTest.theWaitForASuccessorOutlastsItsFirstFinder`, and `lab/finds/run keep-2`.

**Cost.** A wall clock that is stepped ahead shortens the wait, and the node then ends with a gap. One that is stepped back, or a mark that cannot be made, leaves each finder its own minute.

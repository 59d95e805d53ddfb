# keep-2: successors that run for under a minute never end a killed node

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** A container with its own `/dev/shm` was killed. Four successors with its `spool` folder ran for 35 s each. After nearly three minutes its node was silent and its gap open, in 2 runs of 2. One successor that ran for 140 s ended it.

**Cause,** read from the code. A finder that lacks the ring gives others a minute. `DeadNodeSearch` keeps that wait in memory, so it starts anew with each finder.

**It is open.** `lab/finds/keep/keep-2-short-runs-never-end-a-node.py` shows it.

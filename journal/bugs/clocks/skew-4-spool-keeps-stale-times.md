# A spool that another agent ships keeps its stale times (skew-4)

**Found by** a reading of `Pings` and `DeadNode`, and a run with a frozen machine.

**How it showed.** While no monitor answered, a machine was frozen for 3 s between 20 payments and their releases, under `within 2s`. The container was killed, and its successor shipped the spool.
There were 20 false reports and 20 silent misses, in 2 of 2 runs. When the container lived to ship the same records, they got a `clock-wrong` gap.

**Cause.** A live agent sends a batch only after a later ping has confirmed its times. `SpoolFolder.keep` writes batches before that, and `DeadNode.load` ships them as they are.
Only `KilledSegment.shipInto` widens their error, and that needs the shared file.

**Fix.** Each batch in a spool's file carries its node's offset from the monotonic clock. A finder of the same boot compares that with its own, and states the difference as the batch's error.
One offset in the label would be stale, since the label is written once. To doubt every unconfirmed batch would lose all that a spool is for.

**Tests.** `DeadNodeSearchTest.aSpoolWithoutItsRingStatesHowLongItsClockStoodStill`, and `lab/finds/run skew-4`.

**Cost.** 8 bytes for each batch in the file. A freeze after the kill also counts.

**What remains.** After a reboot, on another machine, and in a spool of 0.6.0, no clock is left to compare with. Those times are still believed.
`lab/finds/run skew-4-reboot` shows it, and is expected to fail.

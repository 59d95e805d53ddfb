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

## After a reboot (skew-4-reboot, skew-4-suspend)

The monotonic clock is then gone, and the times were still believed.

**Fix.** Each batch also carries its offset from the wall clock, in a frame of format 3. A finder of another boot compares that with its own.
A suspend has made the batches' offset smaller, and a pause of both clocks has made the finder's larger. The worst batch counts for all, since a paused wall clock is set right only later.
To doubt every spool after a reboot would lose each power loss's records.

**Tests.** `DeadNodeSearchTest.afterARebootASpoolStatesHowLongItsClockMayHaveStoodStill`, seen failing, and `aSpoolOfFormat2ArrivesWhole`. `lab/finds/run skew-4-reboot skew-4-suspend`.

**Cost.** 8 more bytes for each batch, and such a file is read twice. If the finder's wall clock is over 500 ms slower than the writer's was, the spool is a gap.

**What remains (skew-4-reset).** A pause of both clocks, which the reboot then sets right, [cannot be told](../../decisions/what-clocks-cannot-tell.md) from a machine that was off for longer.
`lab/finds/run skew-4-reset` shows it, and is expected to fail. Spools of earlier formats are still believed after a reboot.

# kept-1: a power loss hid damage to the logs

**Found by** reading the [fix of history-7](history-7-damaged-logs.md), and then shown on ext4 images that were copied as a power loss leaves them.

**How it showed.** A rule file was acknowledged by three disks. The power failed, and 16 bytes of each Raft log were overwritten. The cluster came back by itself without that file.

**Cause.** The mark that gives damage away was synced only every 128 entries, so the power loss took it back too.

**Fix.** The mark is written through to the disk before an entry is applied, and so before any client can see it. It names the last entry that is committed, and not the next to be applied, so one
sync serves all that wait. With a sync for each entry, a slow disk could never catch up, since Raft's own log syncs in batches. A mark that is itself damaged is noticed by [its copy](../recovery/kept-2-backup-on-many-disks.md).

**Not chosen.** Syncing the mark beside the log's own write would cost no time, but a write that the power tore would then look like damage.

**Tests.** `LogDamageTest` and `lab/finds/run kept-1`.

**Cost.** One more sync on each voter between an entry's commit and its acknowledgement, for reads too. On a slow disk that doubles the monitor's own delay.

# ops-3: a backup that was put back a second time passed for a restart

**Found by** the examination of the operator's tools, ops-3.

**How it showed.** One backup was put on every monitor, and the cluster rightly waited. The operator put a newer one in its place. The cluster went on by itself in the old lineage,
and a reader that resumed the feed missed 8 of 63 reports.

**Cause.** The [fix of kept-2](kept-2-backup-on-many-disks.md) noted a restore only inside `ledger/`, which the next restore replaces. The mark outside took the first backup's position, so any folder that reached as far passed for the monitor's own.

**Fix.** The mark outside stays empty until the monitor has caught up or the cluster is recovered. An empty mark already means that any store was put there.

**Not chosen.** Keeping the old mark, so that the monitor's own folder could return unnoticed. That folder may lack what the monitor has promised since.

**Tests.** `SetBackTest.aBackupOnEveryDiskIsARestore`, seen failing, and `lab/finds/run ops-3`.

**Cost.** One more sync at a start.

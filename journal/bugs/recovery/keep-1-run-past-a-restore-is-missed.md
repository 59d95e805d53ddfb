# keep-1: a JVM that runs past a restore, and never joins again, leaves no gap

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** A JVM with a `spool` folder started after the backup. The cluster was restored at new addresses. The JVM then broke a rule ten times, and was restarted with those addresses and the same folder. No violation had a report or a gap, in 2 runs of 2. After a restore at the old addresses, none was missed.

**Cause,** read from the code. The backup does not know the node, so it is not silent. Its spool names the old lineage, so `DeadNodeSearch.serves` passes over that file. Only a JVM that never joined leaves a note for `UnheardRuns`.

**Fix.** An agent whose monitors have been recovered tells them of each dead spool of another lineage, as of an unheard run since the recovery. An empty file beside the spool says that this is done.
A lineage's id is a hash, so the finder cannot tell an earlier history from another cluster. It therefore leaves the spool. Its first batch would give a later start, but a full spool has dropped the earliest.

**Tests.** `DeadNodeSearchTest.aRunOfAnEarlierHistoryIsAGapSinceTheRecoveryAndIsToldOnce`, and `lab/finds/run keep-1`.

**Cost.** A JVM that died before the recovery, or belongs to another cluster that shares the folder, gets that gap too. `causeline spool` [learnt this later](chore-2-spool-removes-a-run-past-a-restore.md).

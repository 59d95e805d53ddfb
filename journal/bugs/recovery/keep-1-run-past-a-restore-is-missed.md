# keep-1: a JVM that runs past a restore, and never joins again, leaves no gap

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** A JVM with a `spool` folder started after the backup. The cluster was restored at new addresses. The JVM then broke a rule ten times, and was restarted with those addresses and the same folder. No violation had a report or a gap, in 2 runs of 2. After a restore at the old addresses, none was missed.

**Cause,** read from the code. The backup does not know the node, so it is not silent. Its spool names the old lineage, so `DeadNodeSearch.serves` passes over that file. Only a JVM that never joined leaves a note for `UnheardRuns`.

**It is open.** `lab/finds/keep/keep-1-run-past-a-restore-is-missed.py` shows it.

# admitted-22: after a rollback, a reader of the feed skipped new reports

**Found by** the test of the stated limits, admitted-22.

**How it showed.** All data folders were put back. A reader that resumed with its position and lineage skipped 200 of 400 new reports.

**Cause.** Such a rollback looks like an outage, so the lineage stayed and positions were given out again.

**Fix.** After each outage, positions go on from the cluster time in microseconds. The feed takes far less than one a microsecond, so those are new. The lost reports cannot be saved, and their time is a gap.

**Considered and dropped.** A new lineage at every restart would make all readers and webhooks begin again.

**Cost.** None.

**Test.** `UnheardTimeTest.positionsGoOnFromTheTimeAfterAnOutageThatMayHideARollback`, seen failing, and `lab/finds/run admitted-22`.

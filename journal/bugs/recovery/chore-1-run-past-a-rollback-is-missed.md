# chore-1, chore-3: two more runs past a lost history left no gap

**Found by** the test of upkeep, on real monitors. In each, 10 of 10 violations had no report and no gap.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| chore-1 | A JVM was cut off through a rollback of all disks, and then killed | The lineage stays, so its finder took the refusal for the node's end, and deleted the spool | The intake registers a dead run of its own lineage that it does not know, flags its time, ends it, and only then refuses (`RolledBackRuns`) |
| chore-3 | A JVM reached restored monitors only as it exited | A node that is disowned deletes its spool, since it joins again. One that is closing does not | It leaves the file, and a finder tells of it |

**Not chosen,** for chore-1. Letting the finder tell, as after a restore. It cannot date the gap: a full spool has dropped its first batches, and no welcome names a rollback.

**Cost.** Any outage may have been the rollback, so the gap begins at the oldest. If the ledger has forgotten some, it covers the whole lineage.
A spool that outlasts its node's retention gets such a gap too, and so does a running agent of 0.6.0 after a rollback.

**Tests.** `RestoreTest.aDeadNodeThatARollbackHasLostIsAGapSinceThen`, `RecoveryTest.aNodeThatIsDisownedAsItClosesLeavesItsFile`, and `lab/finds/run chore-1 chore-3`.

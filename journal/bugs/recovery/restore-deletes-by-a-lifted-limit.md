# A restore deleted reports by a limit of age that had been lifted

**Found by** a tester's reading of the code.

**How it showed.** Retention is as in the backup, and takes effect at once. So a restore deleted reports that the backup had, before the operator could lift the limit again. Restoring once more did the same.

**Fix.** After a restore, limits of age delete nothing for a day, or until a limit is set. The limit of size goes on, since the backup was within it and a flood must not fill the disks.
Lifting all limits for good would let the disks of an operator who changed nothing fill up.

**Cost.** A day's further reports, gaps and nodes. The leader alone decides what expires, so no format changed.

**Test.** `RetentionTest.aRestoredLimitOfAgeWaitsUntilItIsSetAgain`.

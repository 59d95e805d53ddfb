# A restore deleted reports by a limit that had been lifted

**Found by** a tester's reading of the code.

**How it showed.** Retention is as in the backup, and takes effect at once. So a restore deleted reports that the backup had, before the operator could lift the limit again. Restoring once more did the same.

**Fix.** After a restore, no limit deletes anything for a day, or until one is set. The limit of size acts sooner only while a disk is low, since a flood must not fill the disks.
At first it went on at once, since the backup was within it. But new reports, and all that a returning monitor hands in, then pushed out the backup's.
Lifting all limits for good would let the disks of an operator who changed nothing fill up.

**Cost.** A day's further reports, gaps and nodes. The leader alone decides what expires, so no format changed.

**Test.** `RetentionTest.aRestoredLimitWaitsUntilItIsSetAgainOrADiskIsLow`.

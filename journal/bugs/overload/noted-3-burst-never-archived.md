# noted-3: a restart in a burst left slices in no archive

**Found by** reading the manual's limits.

**How it showed.** In a test, three archives that restarted while checking was late had no copy of a slice that was waiting. No disk was lost. With `--archive-copies 1`, one restart would do.

**Cause.** In a burst, all copies of a large slice waited on the heap for up to 40 s. A restart links again only what follows the checkpoints.

**Fix.** The owner's copy is written at once, ahead of any spare copies that wait. After a restart, the count of the copies makes the others from it.

**Not chosen.** Writing all three at once costs two and a half times as many bytes in the burst. It would help only if the owner's disk is lost and both backups restart, which is three failures.

**Cost.** A burst now writes about two fifths of its archive's bytes while it lasts. What that takes from checking was not measured.

**Test.** `ArchiveCopiesTest.aSliceOfABurstOutlivesARestartOfAllItsHolders`.

# disk-1: copies that an archive gave up for room are never made again

**Found by** a check of full and damaged disks on real monitors.

**How it showed.** Another file left 250 MB free on one monitor's disk for 15 s, and that monitor dropped its whole archive. That happened to three of five in turn, each once the cluster was steady, and none stopped. 5 of 28 violations were reported and the rest were expired, in 2 runs of 2. With 400 MB left, all 28 were. That breaks the promise that missing copies are made again.

**Cause,** read from the code. `OldSlices.store` drops volumes when `DiskArchive.append` finds no room, and tells nobody. `ArchiveRepair.tick` counts old slices only at a start, or when a monitor is first heard or removed.

The same code dropped two volumes for every slice that found no room. So a disk that all monitors share, filled for a few seconds, lost every copy.

**Fix.** `ArchiveRoom` gives up a quarter at most in the first 30 s of a shortage, and only if that ends it. New slices wait in the queue while the disk takes no writes.
A lasting shortage, its end, and room that returns each begin [a new count](../../decisions/archives-count-their-copies.md).

**Cost.** If something else takes more than a quarter of the archive's size out of the reserve, the log and the ledger get the archive's room 30 s later. A shortage that lasts still empties the archive, on a shared disk too: reports come first.

**What failed.** The first version timed a shortage from the start of the one before it, if that was under 30 s ago. Two short ones then passed for a long one, which the test found.

**Tests.** `ArchiveCopiesTest.disksThatAreAllFullForAMomentLoseNothing`, `whatDisksThatStayFullGiveUpInTurnIsFetchedAgain`, and `lab/finds/run disk-1`.

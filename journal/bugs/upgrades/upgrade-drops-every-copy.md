# An upgrade on full disks dropped every copy of some slices

**Found by** a tester of stored data, on 0.8.0. The fix of cellar-6 had recorded it as a cost.

**How it showed.** Two of three archives went from 112 MB to nothing at the same time, though each lacked 78 MB. Up to 7 of 10 old flows lost their story.

**Cause.** All monitors but one needed room for a second database at once, and volumes are dropped whole. A recovery with three intact disks did the same.

**Fix.** A monitor whose disk cannot spare a copy [writes only the rows that differ](../../decisions/patching-a-database.md).

**Tests.** `StretchTest`, `DiskTest.aRecoveryOnDisksWithNoRoomForASecondDatabaseNeedsNone`, and `lab/finds/run upgrade-drops-every-copy`.

**Cost.** Both monitors read every row once more. `replaced-N/` is kept only if the disk has room for a whole further database.

# A short disk dropped a slice's only copy

**Found by** reading the [fix of shelf-1](shelf-1-short-disk-is-never-steady.md), whose test left out `--archive-copies 1`.

**How it showed.** In a test of five archives with one copy of each slice, the slices of a monitor with a short disk were in no archive, though four disks had room.

**Causes.**

| When | The slice |
|---|---|
| The disk was short | Was written and dropped in one turn, so no count of the copies saw it. The older ones counted as copies until they were dropped |
| A write failed | Was forgotten |
| The disk took no writes for long | Found the queue full, and was then not sent to the backups either. That loses all three copies by default |

**Fix.** A slice that cannot be stored waits in `SliceQueue`, and the log has its pieces. The count lists it as something to fetch, but not as a copy.
Every slice needs one copy on a disk that is neither short nor failing, and a shortage of 5 s begins a count of old time. The backups are told whatever the queue holds.

**Not chosen.** Sending to one more backup while the disk is short is one line, but that backup may be short too. Pushing the slice to a monitor that last had room loses it if that has just changed. A fetch is repeated until a count finds the copy.

**Cost.** The monitors' protocol is 9. With one copy, a shortage of over 5 s has the others copy that archive, which pushes out their oldest slices if they are full.
A disk that stays short still gives up its archive after 30 s, since the ledger needs the room. With one copy, the old slices that were not fetched by then go as they do from a full archive.

**Tests.** `ArchiveCopiesTest.aSliceWhoseHoldersCannotKeepItGoesToADiskWithRoom` and `anOwnerWithNoRoomOnItsDiskOrInItsQueueStillTellsTheBackups`.

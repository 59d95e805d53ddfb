# A full index dropped a slow partition's time while another kept up

**Found by** the work on [room for a backlog](../../decisions/room-for-a-backlog.md), which left it.

**How it showed.** Confirmed batches were skipped under a gap, though the disk had room.

**Cause.** Only pieces that no partition had reached could leave the heap's index. With one partition at the present, none could.

**Fix.** The store knows where partitions have lately been. Just before the index would drop its oldest time, it shelves the segments that none is near, and reads each again when one comes.

**Cost.** Only in that state, a search of a quick partition finds such a slice in an archive or not at all, which leaves one trigger unchecked.

**Test.** `PieceStoreTest.theBacklogOfOnePartitionIsKeptWhileAnotherKeepsUp`. It has not been run on real monitors.

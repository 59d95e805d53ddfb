# A full log dropped confirmed batches with room to spare (L6)

**Found by** a reading of the journal for bugs that had become limits.

**How it showed.** A burst that outlasted `--log-size`, or the heap's index, was skipped under a gap, beside an empty archive and an empty disk.

**Cause.** Both limits held for unchecked pieces as for checked ones.

**Fix.** Unchecked pieces take up to three quarters of the archive's size, also on a nearly full disk, and leave the index until checking nears them. A monitor with more room fetches what all three holders would drop. [The decision](../../decisions/room-for-a-backlog.md) has the options, and what is still open.

**Test.** `full-log-has-room`, `ShortLogTest`, `PieceStoreTest` and `ArchiveCopiesTest`.

**Cost.** A long backlog shortens the archive's reach sooner, and takes longer to work off than one that was skipped.

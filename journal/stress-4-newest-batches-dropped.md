# A full index dropped the newest batches

The tester of overload found stress-4. With 500 nodes and heaps of 256m, every node got a gap "they did not arrive" about every 18 s.

The index of batches is trimmed a segment at a time, and a segment ended only at 8 MB or 20 s. Many nodes send many small batches, so one segment
held more than the whole index had room for. As soon as it was closed it was dropped, with batches that were confirmed and not yet checked.

A segment now also ends at an eighth of the index's limit. And a segment with batches that are not checked, or that a takeover would replay, stays until the index is at twice
its limit, which is a fifth of the free heap. Past that they are still dropped, under a gap.

Refusing new batches in place of that was considered, and not built. Their nodes would count as silent after 5 s, and partitions skip after 7.5 s, so the gap would be the same.

`PieceStoreTest.aFullIndexDropsOnlyItsOldestPieces` and `aFullIndexSparesWhatIsUncheckedUpToTwiceItsLimit` show it.

# press-7: when two monitors died in a burst, the others ran out of heap

**Found by** the stress test. It had been suspected as "stress-1 (rest)".

**How it showed.** Five monitors with 256 MB held as many keys as they may. The load rose 7.5 times, two were killed, and all three survivors ran out of heap.

**Cause.** The first guess was the restoring of checkpoints. Heap dumps of the three survivors showed at most 14 MB of that, and these:

| Held by | Planned | Found | Why |
|---|---|---|---|
| Linking | 16 MB | 45 to 61 MB | Only slices of over 2,000 records changed the estimate of a slice's cells. With collections, 75 records make 7 MB, so up to three such were linked at once |
| Cells that were kept | 8 MB | 13 to 34 MB | Any amount was kept for a second, and a replay links many slices in that time |
| Keys | 48 MB | 54 to 65 MB | The timers of forgotten keys stayed until they were due, here for an hour. The lists of changed keys never shrank |

By reading, the timers alone would have filled any heap in time, with no death at all.

**Fix.**

- `Linkers` divides the room for one slice's cells among all that are linked at once. A slice that outgrows its share is linked again with all of it, so it loses nothing more than before.
- A linker's arrays grow by half, and are dropped after a slice that takes over half of the room.
- Cells beyond their room go as soon as every partition has been sent its own. No further slice is linked while new cells take over one and a half times the room.
- Compacting drops the timers of the keys that are gone, and a checkpoint the lists of changes.

Counting more bytes for each key was rejected, since it lowers a documented limit. Admitting linkers by their worst case would leave one thread for all loads.

**Cost.** The first slices of a sudden load of collections are linked twice, and such slices are linked one at a time. The checkpoint after a partition forgets is a whole one.
Throughput was not measured. The margin is thin: after a young collection the survivors still used up to 234 of 256 MB, though none needed a full one.

**Tests.** `CrowdedSliceTest.largeSlicesAreLinkedOneAtATimeAndLoseNothing` and `RowsTest.compactingDropsTheTimersOfRowsThatAreGone`. `lab/finds/run press-7`.

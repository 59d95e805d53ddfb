# stress-1: after an overload, monitors ran out of heap, and state found no room

**Found by** the examination of overload and full limits, stress-1.

**How it showed.** A burst filled `--state-size` once, and the state then fell to a fraction. When a monitor was killed, its partitions got "no room" gaps for ever.
Monitors of 256m ran out of heap one after another, some before any kill.

## The heap

Three heap dumps had only 153 to 168 MB alive. Each monitor died in an allocation of one large array: G1 on JDK 17 never moves those, so the free 90 MB lay in small holes.

| Held by | MB | Fix |
|---|---|---|
| Linkers' scratch arrays, with a budget of 16 MB | 32 to 34 | Their number follows the measured size of a record's cells. A slice that alone is too large is read in part, and the rest is a loss |
| Copies for late checking, checkpoints and chains on their way, in arrays of up to 10 MB | 25 to 33 | All are `Pages` of 64 KB, from the engine to the disk. A checkpoint shares its copy's pages. The format is the same |
| Slices that wait to be taken, whose outlines were not counted | 12 to 16 | Outlines count. Past the budget only the slice that is needed next is kept |
| Spans of forgotten events, 4,096 for each slot | mended earlier | A slot keeps eight |

Living entities and ended histories were small here, but had no share of the heap. `HeapUse` now counts them with the keys, and the largest of the three gives way.

## The room

An arena never gave memory back. A first fix had it do so once it held under a third of its peak, which left up to two thirds idle: a run had "no room" for 50 s with 33 of 80 MB in use.
Once the host has refused memory, an arena now gives back as soon as a fifth of it is free. Late passes leave the last eighth to the present, and stop when it needs more.

## Wrong guesses

The late passes' restores were the suspect. They were only some of the large arrays, and one of the three monitors had begun none.

The first paged reader broke one caller, which took its position before it read. The script passed all the same, and only the monitors' logs showed "cannot read the checkpoint".
The tests of restores then passed once with pages of 7 bytes, and `PagesTest` cuts at every byte.

## Cost

With many rules a small heap links fewer slices at once. A partition that has forgotten its entities doubts every expired hand-off from then on, as one does after a skip that was never checked.
The budgets still add up to more than the heap, since few are full at once: in the script's last run 173 MB were alive at most.
With a ninefold burst and two monitors killed it was 211 MB, none exited, and a few slices were too large to read whole.

**Test.** `RoomTest`, `ArenaTest` and `PagesTest`. Those of entities and histories were seen failing, and the others use what the fix added. `lab/finds/run stress-1` failed before and passes.

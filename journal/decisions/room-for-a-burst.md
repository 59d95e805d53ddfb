# Room for a burst's indexes and cells

## The problem

A search reaches 120 s back, and needs each slice's index. In a tenfold burst a heap of 8 GB held about 23 s of them. A slice whose index had been dropped
was linked again, just when there was no time: at 2.25 million messages a second on one monitor, linking went from 520 to 1,240 ns.
Cells were kept for 10 s, though overload can put a checkpoint off for 20, so a takeover linked its slices again too.

| Option for the indexes, on paper | Finding |
|---|---|
| All in a mapped file | Each would be written to disk, also at loads where the heap has room |
| The oldest move to the file when the heap is short | The copy would be made on the thread that answers questions |
| **The newest go there when the heap is short** | The thread that has linked the slice copies it, and an ordinary load never touches the file |

## The design

- `IndexPages` takes pages of 32 kB from the file `indexes`, once the indexes on the heap fill two thirds of their room. A page is free again when its slice expires.
  With no room on the disk, or for an index of under 16 kB, all is as before. An index is 7.5 bytes a message.
- Cells stay for 30 s, within their quarter of the slices' heap. A slice's cells are one array, which the collector never copies.
  In a tenfold burst that room holds about 9 s with a heap of 8 GB, by estimate, so a takeover can still link some slices again.
- `WitnessExchange` waits for a slice that awaits its turn until that would be put aside, which is 7.5 s. It gave up after 3, and the missing witnesses then became questions.
- A monitor uses up to 16 threads. The heap bounds how many slices it links at once: three of 1.5 million messages with 8 GB, and seven with 16.

## Evidence

`LinkedOnceTest` searches 100 slices whose indexes overfill the heap. Each is linked once with room off the heap, and some again without it.
Five monitors with heaps of 400 MB mapped the file within 130 s at 100,000 a second.
`bench/burst 10` passed once on 32 cores at 4593ae9c, with many other changes. The longer wait, the longer keeping and the threads were not measured by themselves.

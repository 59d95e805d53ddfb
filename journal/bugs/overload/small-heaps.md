# Why overload killed monitors with small heaps

Everything ran on five cores: `up --memory 256m`, then `sim --rate 100000 --ramp 25 --seconds 30 --burst 6 --burst-start 5
--burst-seconds 20`, then `verify`. Four of the five monitors ran out of heap.

A queue that grows under overload was the obvious suspect, and there was none. The four heap dumps were alike:

| Held by | MB |
|---|---|
| The step log's slabs, with a budget of 102 MB | 157 |
| Indexes of actors, and buffers for reading | 18 to 26 |
| Snapshots on their way to a peer or to disk | 14 to 21 |
| Raft's cache | 9 |
| The matcher | 7 |

The budget counted pages in use. But pages come from slabs, which doubled up to 36 MB and were never given back, so the first page past
a boundary took 36 MB. Each slab was also a power of two plus its header, and so took one more of the collector's regions.

A slab is now at most a sixteenth of the budget, and one page short of a power of two. The plan also sets 128 MB aside before it halves the
rest, since what lies beside the log does not shrink with the heap. That leaves the log 64 MB of 256 and 128 MB of 384, and changes nothing
from 640 MB up. The two changes were not measured apart.

Five runs at each size then lost no monitor, and had no false report and no silent miss:

| Heap | Violations reported, of 452 to 471 | Triggers under a gap |
|---|---|---|
| 256 MB | 99, 123, 113, 99, 114 | 76% to 80% |
| 384 MB | 195, 334, 248, 283, 270 | 35% to 60% |

Snapshots in transit are still limited by their number and not their size, so a very large state on a small heap could exhaust it.

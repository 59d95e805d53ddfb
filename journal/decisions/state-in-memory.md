# Where open matches live

## The problem

The engine's keyed state lay in a mapped file from its first byte. The idea was that the system would keep the busy pages in
memory and write out the old ones, so that "old state goes to disk" needed no code.

Five monitors pinned to two cores of 16 GB machines held the reference load with no gap for 100 s. On true 2-core machines, which
have 8 GB, they collapsed into gaps within the ramp. The network tunnels share those cores, and the compiler was
still cold, but neither explained it. The disk counters did: **a monitor wrote 1.2 GB a second.**

The kernel limits dirty pages to a share of the memory that is free, and a full heap leaves little. Above that limit it writes
pages out and protects them again. The engine changes its state at random, so nearly every touch was a fault, and the same pages
were written over and over. On a large machine the limit is never reached, which is why no local run had shown it.

## Options

| Option | Result |
|---|---|
| A smaller heap, to leave more memory free | 5 GB still collapsed. Smaller still shortens the step log, which makes more excerpts and so more state |
| Raise the kernel's dirty limit | Not tried. It needs root, and a default must work |
| A file in memory, such as under `/dev/shm` | Not tried. Containers give it 64 MB, and it could never go to disk |
| **Direct memory first, and the file beyond a quarter of the heap's size** | Such machines reported 8,106 of 8,106 violations in 286 million messages with no gap (ee06c39). That run also had a ramp of 90 s, not 40 |
| The same, with huge pages for `malloc` | No gain |

A review then found that a heap of 6 GB and its direct memory no longer fit in 8 GB, and direct memory cannot be paged out. So the
limit is also what the machine has left beside the heap.

## What is left

Regions are handed out in order of need and not by age, so once state is large, busy keys can lie in the file too. A monitor that is
both large in state and short of memory would meet the same storm. That was not measured.

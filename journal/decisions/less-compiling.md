# Less compiling

## The problem

The optimising compiler took a tenth of a monitor's time in its second minute, and [other thresholds](longer-periods.md#the-compilers) only moved that work.
Its log showed what it was making: 22 kB of code for `SliceOwner.tick`, 19 kB for a heartbeat. These run ten to a hundred times a second, and a loop over partitions or nodes takes them over the threshold.
All their own code together runs for a few ns a message.

## How it was measured

The machine's pace moved by a tenth between runs. So each of a cluster's five monitors had other options, under the same share of the reference load. Only the rows of one run compare.
The seconds are all that compiler's time until the load was 95 s old. The other figures are ns a message in its last 24 s.

| Run | Options | The optimiser | Its seconds | `keys` | `linking` | `slices` | `exchange` |
|---|---|---|---|---|---|---|---|
| 1 | As before, with a profiler attached earlier | 221 | 24.6 | 464 | 375 | 98 | 122 |
| 1 | No optimiser for turns, searches, chains and gaps | 59 | 18.8 | 471 | 374 | 112 | 122 |
| 1 | No inlining in those | 90 | 20.4 | 482 | 377 | 114 | 124 |
| 1 | `InlineFrequencyCount=10000` | 97 | 15.8 | 479 | 388 | 107 | 126 |
| 1 | Fewer loop optimisations, and no AVX-512 | 157 | 22.0 | 453 | 398 | 100 | 120 |
| 2 | As before | 237 | 26.6 | 491 | 392 | 92 | 127 |
| 2 | No optimiser for turns and chains, and no inlining of collections in searches | 76 | 20.2 | 513 | 385 | 100 | 133 |
| 2 | **That, and `InlineFrequencyCount=1500`** | 60 | 16.9 | 493 | 393 | 101 | 138 |
| 2 | Those, and no AVX-512 | 98 | 16.3 | 498 | 389 | 102 | 137 |
| 2 | The first of these, and a count of 5,000 | 81 | 15.5 | 510 | 395 | 103 | 136 |

## The choice

The bold row, but with the intake inlined as before. In a later pair of whole clusters the optimiser took 158 ns and 24.5 s before, and 79 ns and 15.7 s after, while untouched threads fell by a tenth.
So it works about a third less in all. A monitor that has run for long pays 10 to 20 ns a message for that.

- Searches keep the optimiser, since some rules and faults make them most of the work.
- Higher counts save more. But a monitor that warms up under a light load would keep its busy paths poorly inlined. That was not measured.
- The count is no option of later JDKs, which ignore it.

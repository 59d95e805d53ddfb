# What release 0.6.0's fixes cost the monitors

Tentative steps, crossings and actors found gone each add checks to linking and judging. Simulated nodes also began to deflate their batches, as agents do.
The two commits took turns at `bench/monitors 1500000 400 75`, on an otherwise idle AMD EPYC virtual machine of 32 cores.

| Messages a monitor core-second | Round 1 | Round 2 | Round 3 | Delay's p99, rounds 2 and 3 |
|---|---|---|---|---|
| 00d70a08 (0.5.0) | 226,699 | 311,892 | 306,794 | 1.04 and 1.07 s |
| 857d50db | 259,059 | 277,077 | 284,386 | 1.21 and 1.12 s |

The host stalled in round 1. The old commit's simulator then missed its rate, and 0.56% of its triggers were under gaps. The other five runs had no gap, and none had a false, missed or late report.

In rounds 2 and 3 a message costs about 330 ns more:

| Thread, ns a message | 00d70a08 | 857d50db | Likely cause |
|---|---|---|---|
| Exchange | 438, 453 | 602, 597 | Inflating, which real agents always cost |
| Keys | 820, 830 | 946, 916 | The new checks in judging |
| Network | 580, 573 | 610, 614 | Not known |
| Linkers | 487, 498 | 525, 496 | Marks, or noise |

The causes are guesses from the threads' jobs: no change was measured by itself. Deflating had been expected to cost 370 ns alone, which is more than the whole difference.

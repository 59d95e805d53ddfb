# After a large burst, checking all but stopped (burst-goodput)

**Found** by a tester of 0.8.0, with five monitors on two cores and no fault.

**How it showed.** After 12 s at six times their capacity, the monitors gained 1 s in 120, long after the load had gone. They had declared up to 84 of 100 sound nodes silent, and dropped a live monitor.

**The cause.** Starved monitors answered pings late, so batches stated clock errors of up to 450 ms. A slice then had to ask nine others whether a clock fell, and one that had dropped its data or answered late counted as a fall. That widened every search.

**The fix** for that is in [A monitor's own lateness is nobody else's fault](../../decisions/own-lateness.md).

**Figures,** from one run each on a busy machine. On 0.8.0, 33,291 messages a second were judged, and the backlog did not drain. With the fix, 406,530 were, and it drained 94 s after the burst, where the capacity would allow 60.
The first run warmed up on two cores and the second on three, so the ratio is not exact. The burst itself had two in both.

## Towards 80% of the capacity

The script demands no silent node, and as `burst-pace` that share too. **It is not met in every run.** Each row is one run on a host with a load average of 45 to 90, whose speed changed by about half between runs, while the capacity stays set at 600,000 a second.
So a difference between two rows is a hint at most. No run had a silent node. None was held against the ground truth.

| Build | Offered | Seed | Judged, of the capacity | Drained after the burst | Seen |
|---|---|---|---|---|---|
| Before | 2.5 times | 7101 | 33% | Not after 79 s | A live monitor was dropped |
| [No partition moves for a stall](starved-monitors-move-partitions.md), and [a repeated question is answered once](../../decisions/each-rules-share.md) | 2.5 | 7101 | 74%; 82% | 47 s; 41 s | The first had 10 s of elections as the backlog ended |
| The same | 6 | 7102 | 54% | 122 s | 116 gaps for slow searches |
| And [slices stay decoded](linked-too-far-ahead.md) | 6 | 7102 | 74% | 85 s | No such gap, and about half the questions |
| The same, as it is kept | 1.25 | 7201 | 44% | Not after 29 s | Monitors 10 s apart |
| | 2.5 | 7202 | 92% | 34 s | |
| | 6 | 7203 | 110% | 53 s | |
| With other work on the linker and the compiler | 1.25 | 7204 | 64% | 19 s | Monitors 10 s apart |
| | 2.5 | 7205 | 74% | 47 s | |
| And all lower their priority together, which is not kept | 1.25 | 7206 | 113% | 2 s | It hardly fell behind, so it shows nothing |

**What stands in the way.** These are shares of all five monitors' samples, in the middle of a backlog at 1.25 times:

| Linking | Judging | Questions and slices' turns | The exchange and the network | The compilers | Applying the ledger | The archive and checkpoints | The collector |
|---|---|---|---|---|---|---|---|
| 12% | 19% | 7% | 18% | 8% | 8% | 7% | 4% |

So checking has under two fifths of the two cores, and most of the rest does not shrink with the pace. At 1.25 times, one second of delay is also 4% of the measure.

In both runs at 1.25 times that failed, some monitors ran 10 s ahead of the others. In the one with a profile, two of the five had [lowered their priority](../../decisions/starved-monitors.md) before the rest, and two fell behind. On shared cores that feeds itself.
The last row's build lowered it on all whenever `Overload` holds, which is one more term in `Exchange.protectFromStarving`. It is not kept: its run does not show a gain, and a low priority is known to hurt cold monitors beside other programs.

A lowered thread also delays safepoints. At six times, reaching one took up to 0.8 s where the collection itself took 30 to 50 ms. That is the likely cause of unheard monitors and of the elections, and is not mended.

**Tests.** `PingsTest`, `LateSearchesTest`, `OwnLatenessTest`, and `lab/finds/run burst-goodput`.

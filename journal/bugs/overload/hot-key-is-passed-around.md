# In a burst, a hot key's partition is passed around and makes other rules late (narrowed, and open)

**Found by** a tester who tried [new shapes of overload](../../decisions/a-tester-of-the-limits.md). It was not compared with 0.8.0.

**How it showed.** Five monitors on three cores checked `paid-release` through a burst from 45,000 to 450,000 messages a second. With the two rules of `hot-keys.rules` beside it, one or two monitors at a time fell 35 to 55 s behind, and which ones kept changing.
All rules lay under the overdue gap until well after the burst. No trigger of the hot rules gave way. In the one of these runs that was verified, nothing was false or missed.

| Run | Reports of `paid-release` over 10 s | Slowest | Changes of a share |
|---|---|---|---|
| Hot rules, seed 6 | 9 of 390 | 51.7 s | 26 |
| Hot rules, seed 7 | 18 of 395 | 38.5 s | 32 |
| Without them, seed 7, at the same time on other cores | 0 of 395 | 2.8 s | 0 |

The machine was shared. A further run, whose cores others had from its start, was late throughout and is left out. At 200,000 a second on four cores, the hot rules made nothing late.

**It breaks** [the promise](../../../docs/monitors.md#a-costly-rule) that in a burst a clause that dominates gives way. The overdue gap flags the late reports, so none is a silent miss.

**Cause.** One key is judged by one thread, and at 450,000 messages a second it needs 1.1 to 1.8 of them on these cold monitors. `OwnShare` took the key's owner for a slow monitor, and lowered its share.
Each move cost the partition 3 to 5 s, and its next owner looked slow in turn. Only keys in the two hot partitions are late, which is 2% of the other rule's reports.

A profile of 10 s of the burst has judging at 16% of all five monitors' samples, and the compilers at about 30%. Of the judging, two fifths is the hot triggers' own verdicts, and an eighth is indexing the hot row anew for each round of a search.

## What was tried

Each row is one run with the find's own settings, on five cores that nothing else used. The rest of the machine was busy.

| Build | Reports over 10 s | Slowest | Changes of a share |
|---|---|---|---|
| Before | 7 of 392 | 15.9 s | 15 |
| No share is ever lowered, as a bound | 0 of 389 | 3.0 s | 0 |
| A hot partition does not count as its monitor's slowness, until it is 5 s late | 0 of 394; 7 of 387; 9 of 391 | 8.1, 14.2 and 13.7 s | 4, 9 and 5 |
| **The same until it is 8.5 s late, measured over 1 s and not 2** | 7 of 396; 0 of 384 | 13.8 and 9.8 s | 6 and 4 |

From the second row I expected a cure. That run was lucky: in the later ones the partition went at half of real time before anything had moved.

`HotPartition` is kept. It leaves a partition that takes over half of its monitor's time out of that monitor's load, and lets it move at most once while it is behind.
The cost: a monitor that is up to about five times too slow keeps a hot partition until that is 8.5 s late, where it passed it on at 1.5 s.

**Letting the clause give way was not built.** It would save at most those two fifths, and a hot key's triggers that give way are never checked. That trades three million verdicts for seven late reports.

**What is left.** A hot key that needs more than a thread makes its partition's other keys late. Their events would have to pass it, and its own wait in the log.

**Tests.** `HotPartitionTest` and `LoadMeterTest`. `lab/finds/run hot-key-is-passed-around` is expected to fail, and passes in some runs.

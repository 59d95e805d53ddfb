# What the agent costs, and why two targets are missed

The targets were p99 within 3%, and half of the OpenTelemetry agent's added time. `docs/performance.md` has the final figures.
Both are missed.

## Measuring

The obvious paired test switches recording off and on in one JVM. That leaves the hooks and the larger envelope in both arms. We
load Pekko twice instead, and a second agent restores the original bytes of one copy. Each copy has its own compiled code, so the
interval is bootstrapped over JVMs and not over windows.

The first remote set-up (2 cores a JVM, 5,000 actors) could not keep up with the burst even with no agent: p50 was over 500 ms.
It now has 3 cores and 200 actors. A run fails if the agent shed records, since dropping one is cheaper than recording it.

## Time for each message

The first figure was +168 ns against OpenTelemetry's +206 on a busy Xeon, and +232 against +135 on an idle EPYC. A profile on the
Xeon put, of the dispatcher's time, 9% in reading the clock, 17% in writing the slot, 3% in the compare-and-set, 3% in reading a
field, and about 5% in the hooks. A clock reading and a compare-and-set together take 31 ns, and a message needs 1.25 records.

| Attempt | Result |
|---|---|
| *Recorder alone, busy Xeon, G1, tenth percentile; 121 ns before* | |
| Store the references first, so that G1's fence has nothing to wait for | 132 ns. A wrong guess |
| Store them last, side by side in one array | 117 ns. Kept |
| Keep a lone whole-number field inside the slot | 105 ns. Dropped: a second path, for one shape of message |
| No fields and no named sends at all | 81 ns |
| *Whole agent, EPYC, 3 runs each; +217 ns before* | |
| The sender discards records unread | +191, so the cost is on the application's thread |
| A separate object for the sender's state of an actor, against false sharing | +267. Worse |
| Parallel collector, which has no fence | +196 |

We expected cache misses in the ring to dominate. A ring small enough for the cache, drained by the same thread, was hardly
faster on the Xeon (147 against 154 ns at that stage). Our reading is that the clock and the compare-and-set both stall the
processor, so the chain of loads from a message's class to its fields overlaps with nothing.

## p99

The first paired figure for the local case was +13.1% (+9.9 to +21.3), from 3 runs. The sender then woke about 60 times a second
and used 1.2% of a core, which is as large as the tail being measured.

| Attempt (local, 3,750 messages a second) | Change in p99 |
|---|---|
| The sender discards records unread (paired, 7 runs) | +2.9% (-0.3 to +9.9) |
| Batches every 100 ms, no waking for acknowledgements, actors fetched 64 at a time (paired, 7 runs) | +2.4% (-2.6 to +8.9). Kept |
| Parallel collector (paired, 7 runs) | +1.5% (-0.8 to +9.0) |
| Two spare cores (paired, 5 runs) | +3.1% (-2.0 to +5.4) |
| The sender yields every 16 records (separate, 21 pairs; `experiments/sender-yield.patch`) | +10.8% (-0.3 to +23.1), against +13.6% (+5.3 to +19.2). No clear gain |
| A warm-up of 20 s instead of 3 (separate, 21 pairs) | +14.1% (+6.3 to +26.3), so it is not the compiler |

The paired trials are too short to tell apart, and had no unchanged arm beside them, so part of the fall from 13% may be noise.

## What is left

Separate runs show much more than paired ones, even in p50 (+5.6% against +2.3%). Something that both paired arms share is
costing as much as the hooks, and we did not find it. The suspects are the sender's thread and G1's refinement of the cards that
the ring dirties; separate runs with the sender discarding, and with the parallel collector, would tell them apart. After that:
a ring for each thread, which needs no compare-and-set and shares no cache line, and generated field readers.

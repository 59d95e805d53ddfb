# Monitors that are starved of processor time

## The problem

Five monitors on one core, at 40,000 messages a second and then 360,000, lost their leader within 12 s. `checkedThrough` grew 23 s old, partitions moved back and forth, and 20 s after the burst they
still judged 469 triggers a second of 8,300. In the burst the compilers had 24% of the core, the engine 23% and the collectors 14%. Heartbeats and Raft had to share the rest with some fifteen threads that never sleep.

Every figure here is one run with the audit's recorder attached, on a host whose speed changed by a factor of two between runs. They show which failures occur, and rank little else.

## Causes

| Cause | Seen as | Now |
|---|---|---|
| All threads had one priority | Elections, and monitors that were "not heard" | Checking gives way |
| Each monitor, and each partition, skipped at its own moment | 160,000 messages a second were linked for 800 triggers | All that are late follow the first skip |
| Twenty slices were asked for ahead | At a tenth of the pace only eight are taken between two skips | After a skip, only those within reach are asked for |
| Each read of the API added a Raft entry, up to twenty a second | With checking at a low priority, readers and the ledger took two fifths of the core | While checking is 2 s late, reads join the next round |
| Large checkpoints, which carry the copy for late checking | 7% of two cores | They wait for up to 20 s after a skip |
| A collection took 0.5 to 0.9 s of a shared core | A monitor was dropped 3 s into a burst. The takeover renewed every deadline, so the first skip came at 17 s | A leader that is itself starved waits 5 s |

## Who gives way

Without privileges a thread can be lowered, and never raised.

| Option | On one core | On a machine that the load shares |
|---|---|---|
| No priorities, with the other changes | `checkedThrough` up to 9.9 s old, and 20 s to recover | |
| Checking and the compiler at nice 7 to 12, always | No election | Cold monitors skipped where they had not before |
| At nice 4 to 6, always | Up to 9.0 s, and 6 s to recover | Not measured |
| Only checking, and only after a skip or a pause | Monitors were dropped before either came | |
| **Checking at nice 4 to 6 after a skip or a slow heartbeat, on other threads; the compiler always at 4** | Up to 10.1 s, at about fifteen times their capacity | `all-killed` and `unrelated-killed` pass |

A lowered thread delays every safepoint, by up to 0.7 s here, so the JVM's tidying each second is now rare.

## What is left

**Overload still checks far less than the best rate.** On one core the engine gets about 15% of it: taking the burst in costs a fifth, and the first losses make the compilers busy for longer than the burst lasts.
On two cores, a burst of 720,000 a second was judged at 28,000 to 38,000 triggers a second, and its first 10 s at 51,000. The cure for the intake would be agents that hold back what is to be skipped, and send it
later. That changes their protocol, and was not tried.

A stretch that is checked in one piece lasts 7.5 s times the pace, divided by one less the pace. At a third of the pace that is under 4 s, and flows that cross its ends are unchecked. So the simulation's `BURST`, which wants 15% checked,
is near its bound at the slowest pace. It failed in 3 of 250 seeds. Skipping to a multiple of 1 s and not of 2 s mended two, and seed 4000228 still reaches only 13%.

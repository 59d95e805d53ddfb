# Replicated matchers, or checkpoint and replay

## The problem

When a monitor dies, others must take over its open matches within the 10 s that a report is promised in. Every monitor
has the step log, so the matches can be recomputed. The choice is how much to compute in advance.

| Design | Holders of a partition | After a crash |
|---|---|---|
| Standby, the product | Three. One reports | A standby starts to report |
| All judge | Three. All report, and the ledger merges by id | Nothing changes |
| Checkpoints | One. Two others keep its checkpoint | One loads it, and replays its own step log from there |

The other two are patches in [`experiments/replicas-or-checkpoints`](../../experiments/replicas-or-checkpoints). Each trial is
five monitors with 2 GB heaps, 40 simulated nodes, 150,000 messages a second and the 20 rules, with bugs in one flow in
200 so that reports come often enough to time. Costs are the sum of all five, from second 35 to second 75. Then one
monitor that does not lead the ledger is killed. The designs took turns on a 32-core machine that other work kept
overloaded (load average 26 to 96), so CPU is process CPU time and delays are noisy. No trial had a missed, false or late report.

## First round: standing by cost more than judging

At commit `0968723` a standby stored events and judged nothing. That was meant to be the cheap way to keep a replica.

| | Standby | All judge | Checkpoints every 30 s |
|---|---|---|---|
| Cores | 2.51, 2.62, 2.54 | 2.38, 2.23 | 2.18, 2.07 |
| State, MB | 446, 443, 451 | 218, 208 | 68, 67 |
| Gaps | 0, 0, 0 | 0, 0 | 66, 27 |

A copy that does not judge cannot tell that a trigger has held, so it keeps the trigger until its window closes. Standbys
now judge as they go and say nothing, which brought their state down to that of judging. The cause of the checkpoints'
gaps was not established. By the second round checkpoints were three times as frequent, and were saved only after the
ledger had their findings, and those gaps were gone.

## Second round

Commit `0da9042`, three trials each.

| | Standby | All judge | Checkpoints every 10 s |
|---|---|---|---|
| Cores | 2.11, 2.29, 2.56 | 2.55, 2.51, 2.29 | 1.96, 1.96, 2.19 |
| Written to sockets and files, MB a second | 36 | 45 | 46 |
| State, MB | 246 | 242 | 79 |
| Checkpoints on disk, MB | 40 | 120 | 95 |
| From the kill until `checkedThrough` passes it, seconds | 1.4, 1.3, 1.3 | 0.6, 0.4, 0.5 | 1.8, 1.5, 1.8 |
| Longest wait for a report settled from 5 s before the kill to 15 s after | 1.6, 1.1, 0.6 | 0.6, 0.5, 0.5 | 0.6, 1.0, 1.5 |
| The same in 30 s with no kill | 0.9, 0.8, 0.6 | 1.6, 0.6, 0.6 | 0.5, 0.7, 0.7 |

All nine trials had 4 to 13 small gaps, "the order of two events could not be found". They came from the search, before
the kill as well as after: an ack was still in the step log when its receive had expired on another node, and its
foothold was not consulted. With that fixed, a further standby trial had none.

## Why standby stays

At this load checkpoints are the cheapest: 12% less CPU on average and a third of the state, for 0.4 s more after a
crash. That is closer than expected. All three designs pay for reading every record on every monitor, and for the ledger.

Standby stays because its takeover has nothing to replay. A monitor that restores a checkpoint must route up to 10 s of
the whole fleet's records before it reports, while it keeps up with new ones. That is 1.5 million messages here, 15 million
at the reference load and 150 million in a burst. Those takeovers were not measured. Checkpoints also copy every open match
every 10 s, however old it is, so their traffic grows with the state and not with the load.

Having all three judge hides a crash altogether, for a cost in CPU that is within the noise. But it builds, sends and
merges every chain three times, which is worst when a rule floods, and the counts would need a way to tell duplicates. A
pause of 1.3 s is far inside the promise.

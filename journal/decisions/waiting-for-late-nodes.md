# Checking waits 8.4 s for a late node

## The problem

In a large fleet some node is always late. Up to 0.7.0 a node that was 5 s late was declared silent, and slices were sealed without it. Most violations are absences, and an unheard node may hold the missing event.
So such slices gave suspects and hardly a report, and then all had to be judged again. With five of 1,000 nodes 2 to 8 s late (`bench/surge/late-nodes`), 1.6% of violations were reported within 10 s, though no record was lost.

A prototype that waited 15 s reported 100% in time, at half the processor time. But 43% of the triggers lay under the leader's gap, and with a node that was really dead it took reports in time from 84% to 74%, and suspects from 63 to 18.

## Options

| Option | Against it |
|---|---|
| Wait 15 s | A dead machine then makes 5 s of everybody's reports late. A node that is 9 s late gains nothing in time either |
| Keep the node `SILENT` in the roster at 5 s, and let each slice's owner wait on by its own clock (the prototype) | Its gap opens though nothing is lost. A node that is steadily 6 s late keeps its first watermark, and so is given up. Owners disagree on when the wait ends |
| Wait only for a node that shows signs of life, such as messages that others get from it | A frozen JVM shows none, and is the commonest late node |
| Seal without the node, and judge the keys that it cannot touch | Any entity may have lived there |
| **Keep it `LIVE` until 8.4 s, and only note it as late at 5 s** | The end of the wait is a write to the ledger, about 0.1 s |

With the last, the engine does not change: it has always waited for live nodes. `NodeState.lateSince` exists for people and witnesses. `status` shows such a node as `silent`, and `nodes gone` takes it, both at 5 s as before.
A removal from its cluster ends the wait after 3 s, also as before. A node that stays between 5 and 8.4 s late is waited for as long as it does.

8.4 s is a node's 8 s, the slice of 0.1 s in which its lateness began, and 0.3 s for its backlog to arrive. That leaves 1.6 s to seal, link, judge and store the oldest slice.

The leader went by confirmed batches, and word of those passes three ticks of 0.1 s. So a node that was 8 s late was given up or not by the ticks' phases, and `LateNodesTest` failed when another change moved them.
It now also looks at the pieces that it holds itself, and gives a backlog that has arrived a second to be confirmed. A longer wait would have cost every dead node that time.

## Why the prototype lost suspects

The leader flagged everything at 8.5 s, and stored that time. A partition drops every unchecked trigger that such a time has passed, so that a replay states no old gap again. It dropped the suspects with them.
A wait of 15 s put the first 6.5 s after the death behind that time, and that is where most suspects are. [The overdue gap](the-overdue-gap.md) moves no time that the engines go by.

## What else took waiting for being behind

| Where | What happened | Now |
|---|---|---|
| A key's search | It was given up once its slice was 7.2 s old, which after a wait is at once | It must also have waited for a second |
| The leader's choice of workers | A monitor that was busy with what had piled up could lose its share | Lag counts from the time through which all live nodes have sent |
| `status` and `steady` | Monitors would have been `catching up` for as long as any node was late, which stops a rolling restart | The same |
| The leader's patience after an outage | It began at 8.5 s of lag, which every full wait reaches. A node on a slow link would have held everybody up for good | It begins at 11.4 s |
| Stories | They reached to 6 s ago, and would have shown a late node's records as lost | They end before a late node's last word |

## A race that it made frequent (page-44)

A slice's owner could see the node as silent before a key's owner did. That one then stated the first hole as a gap of its own, of 0.1 s, and the silence was filed under it.
A slice with holes now names the roster that sealed it, and no partition takes it before it has that roster.

## Measured

All on one machine that was crowded with other work, and one run each unless seeds are named.

`bench/surge/late-nodes`, with 1,000 nodes on eight cores. The target is under 1% of triggers under a gap.

| Messages a second | Wait | Reported in time | Triggers under a gap | Longest delay |
|---|---|---|---|---|
| 200,000, seeds 63, 64 and 65 | 8.4 s | 100% each | 0.0% each | 8.5, 8.9 and 9.1 s |
| 200,000, seed 63 | 15 s | 100% | 0.0% | 8.5 s |
| 400,000 | 8.4 s | 76% | 52% | |
| 750,000 | 8.4 s | 0% | 98% | |

A later run at 200,000 on six cores, with seed 7201, had 100% in time and nothing under a gap. Its slowest report took 9.3 s, and the monitors' cores were a third idle. So the slack is 0.7 s, and the overdue gap opened and was withdrawn.

In the last two rows the monitors were saturated, so the target is met only at the reduced rate. An earlier run at 200,000 gave 99.2% and 1.38%.
Its tape, as that of the run at 400,000, began with 5 s of gaps for unknown classes, which probably explains the 1.38%.

A machine that dies among 40 and that nobody declares gone, at 3,000 messages a second on three cores, with 283 violations:

| Wait | Reports in time | Suspects | Triggers under a gap | Never checked |
|---|---|---|---|---|
| 8.4 s | 191 of 191 | 92 | 41.7% | 19.4% |
| 15 s | 183 of 192 | 91 | 50.1% | 23.3% |

So the longer wait no longer loses suspects, but it makes reports late and gains none. The wait stays at 8.4 s. To repeat it, change `Timing.NODE_AWAITED` and leave it out of the check of the limits' order.

`lab/check node-killed --rate 5000 --bug-rate 0.04`. At this reduced rate both builds miss the script's own limits.

| Build | Cores | Reported in time | Suspects | Triggers under a gap |
|---|---|---|---|---|
| Before the queue | 4 | 363 of 391 | 28 | 6.6% |
| Now | 4 | 361 of 390 | 28 | 8.1% |
| Now | 8 | 361 of 389 | 28 | 5.4% |

The excess on four cores was an overdue gap while the monitors were cold. An earlier run had 10.0% against 5.9%, and was not traced.

`lab/finds/losses/paused-nodes.sh` (100 nodes, 150,000 messages a second, pauses of 7 s) passed on eight cores of its own. All 2,517 violations were reported, the slowest after 8.3 s.
But 30.5% of the triggers lay under a gap, with the overdue gap open for much of the run. And 19 of 2,073,296 were not shown to be checked, where only 3 keys had close calls.
On crowded cores the same script failed, with 89% in time where it needs 90%.

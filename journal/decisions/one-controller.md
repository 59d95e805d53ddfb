# One controller for all that is late

## The problem

| Seen | Cause |
|---|---|
| With one node of 100 frozen for 7 s in every 10, monitors skipped at half load, and 27% of violations were reported within 10 s | Skips, floods, costly clauses and late checking each measured a lag of their own, and all counted the 5 s of waiting for the node |
| No late pass ended while the freezes lasted | Each new silence threw them away |
| In a burst each record was linked 2.3 times | A late pass had all slices since its copy linked again |
| Rules gave way on idle cores (shed-1), and one deep chain was never decided (public-9) | One key that waited for answers made its whole monitor look late, and nothing came back to a hot key's triggers |
| `verify` could not tell late from never | Only the gaps of skips and of nodes said when they had been checked |

## The design

`Pacing` measures one lag in each turn. `Lateness`, `Flood` and `Effort` remain as its rules, and no longer measure.

| Rule | Why |
|---|---|
| Lag counts from the time at which a slice could be sealed. Its owner answers a repeated request with "not yet" | At most 7 s are excused, so a slice that is never sealed still leads to a skip |
| Up to four long searches, and waits for slow handlers, are no lag | Doing less would not shorten them. The refill of a disk and the alert go by this lag too (slow-lag) |
| Late checking pauses at 1 s of lag. The number of its searches grows by a quarter, or halves, every 300 ms | Its questions delay the present only a while after they are asked |
| A clause gives way only if judging is busy or its answers are slow, and not within 3 s of late checking | Otherwise it is not the cause |
| A copy is taken before anything gives way, and a late pass finishes it | This also covers hot keys, and corrects the counts |
| A backlog is not taken while over 100 answers are 500 ms old | See [below](#what-fed-itself) |
| A late pass waits before the first slice whose records may still come, and becomes the copy there | |
| The first pass keeps its cells for the late pass, as does a late pass for the partitions that wait their turn | The backlog is linked once, and the rest not again |

The leader's gap stays apart, in `Watchdog`, since it must open when an engine takes no turns. The leader now tells the key owners of it, and each partition says when it has passed that time.

## Frozen nodes

`lab/finds/losses/paused-nodes.sh`, one run each, on a host with a load average of 40 to 70:

| Build | Monitors, cores, rate | Reported within 10 s | Under a gap |
|---|---|---|---|
| Before | 5, 4, 50,000 | 20% | 37% |
| The first version of this | 5, 4, 50,000 | 14%, and 3% with a client that polled | 48%, 62% |
| The same | 1, 4, 100,000 | 100%, with no skip | 22%, and 0.007% never checked |
| The same | 5, 8 shared, 150,000 | 83% | 49% |
| The last version, at a load average of up to 108 | 5, 4 shared, 50,000 | 3% | 78% |
| The same. The simulator fell 32 s behind | 5, 4 shared, 150,000 | 10% | 69% |

Five cold JVMs on four cores were 4 s behind before the first freeze, so those rows measure overload. In the run with one monitor, each freeze was checked within 5 s of its end.

## What fed itself

A plain queue, with no skips, first collapsed: 100 s after a burst it was 105 s behind, and 76 of 578 violations had reports. Its core was shared for a part of that run.
It had many slices at hand, and took them until thousands of keys waited. Their questions concerned more slices than stay decoded, so answers grew slow and timed out.
A timed-out search gives a suspect, whose chain takes more questions. Late passes have the same backlog. No later run collapsed, once slices were held back while answers pile up.

## Skipping or a queue

Each design had one monitor on a core of its own, and all three were played one tape at once. The usual load was 50,000 messages a second.
All reported every violation, with nothing false or late, and nothing never checked. [The queues](../../experiments/queue-under-overload/) are kept.

| Burst | Design | Linked a second in it | Back at the present, after its end | All checked | Reported within 10 s | Questions |
|---|---|---|---|---|---|---|
| 800,000 for 20 s | **Skips** | 510,000 | 5 s | 18 s | 64% | 20,600 |
| | A queue, then one skip | 500,000 | 5 s | 22 s | 63% | 13,900 |
| | A plain queue | 480,000 | 13 s | 13 s | 51% | 13,700 |
| 1,600,000 for 15 s | **Skips** | 490,000 | 4 s | 55 s | 23% | 39,200 |
| | A queue, then one skip | 490,000 | 3 s | 50 s | 21% | 22,500 |
| | A plain queue | 610,000 | 33 s | 33 s | 25% | 21,600 |

A plain queue ends soonest, and meanwhile checks no new key in time. I expected the queue with one skip to have the best of both, and before answers held slices back it did win: 57 s against 86 s.
Afterwards the two were alike. Skipping stays, since it also checks stretches of the present during a lasting overload.

At about three times its capacity, skipping linked 73% of what it did in its best 10 s, which came when no batches arrived. The aim was 80%.
In one profile of a burst the optimising compiler had 37% of the core. These are single runs, read every 2 s, and the second tape shared its cores with a build.

## What failed

| Try | Result |
|---|---|
| Up to eight waiting keys in each partition are no lag | Thirty costly keys never gave way |
| Few long searches are no lag, even just after a clause gave way | They were few only for that reason. Retries came too soon, and `checkedThrough` was 7.1 s old in place of 4.8 s |
| A late pass takes over once it has come as far as the first | While both waited for one slow key, it took over at once, and the gap said that it was checked |
| Late checking may go on up to 2 s of lag, if the lag has not been under 1 s for a while | It ran between skips. Now the lag must have stayed between the two |
| The leader's gap keeps 4.5 s behind, and slow keys get no gap of their own, while a monitor is far behind | Too little of a simulated burst was checked in time |

With all of this, one seed of the simulated burst had 14.9% checked in time, where 15% is demanded. Which change cost that was not found.
A skip now goes on from a multiple of half a second, and no longer of a whole one, which gave 19%. Seed 3, which the build does not run, failed at an earlier stage and was not run again.

## What is left

- The first pass's work between two skips is judged twice. Replaying only the flagged keys would end that. It needs the keys of the skipped slices' cells, and counts that can be corrected by key.
- Gaps say that they were checked only when the late pass reaches the present. While silences overlap without a break, reports come, and no gap says so.
- A flood that begins and gives way within one slice has no copy. Its hot keys' triggers then stay unchecked.
- A fivefold burst on a machine whose memory was untouched had 36 answers up to 10.2 s late. Its logs were not kept. The leader's gap now opens sooner if the ledger is slow, on a guess.
- shed-1 and slack-1 were seen on real Pekko, and were not run there again. `PacingTest` has a hot key that gives way. `SlackTest` has the takeovers, and was never seen to fail.

## On cores of their own

At 1a6d2b49, with eight cores to themselves, five monitors passed `paused-nodes.sh` at its full rate in the one run made. All 2,532 violations were reported, no answer took over 7.1 s,
and 0.01% of the triggers were not shown to be checked. `dead-node.sh` passed there too, with 0.1% unchecked after a container's death.

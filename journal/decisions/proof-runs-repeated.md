# The brief's own runs, repeated

The questions and the set-up are those of [the first runs](proof-runs.md). Since then, [step windows search less](steps-where-clocks-may-fall.md), [floods get their reports](floods-of-true-violations.md), and [the present goes before a replay](who-goes-first.md).
Each run was made once. **The hosts were far more crowded than before:** they withheld 12 to 71% of the simulators' time in one run. A request for 990 machines was refused again.

## Five and ten monitors, at 43d8f52bb and b5bb00467

The monitors have 2 cores and 5 GB, and start cold. The limit is the rate at which the lag passed 5 s for good. These runs have 2 million actors, and were not verified.

| Tape, million a second | Monitors | Limit |
|---|---|---|
| 0.25 to 5 in 240 s | The first five | 1.7 |
| The same | All ten | **3.4, or 2.0 times** |
| 0.5 to 10 in 170 s | The first five | Behind from the start |
| The same | All ten | 2.7 |
| The same | All ten, at debb4629 | Behind from the start |

So ten carry twice what five do, which meets the target of 1.8. The other five were not tried by themselves, and the ten were 90 s warmer at their limit.

Both limits are far below the first runs' 2.9 and 5.9. We took that for a regression, until debb4629 did worse on the same machines and tape.
The tapes differ, and 10 to 15% of the cores were withheld. We did not separate those two.

**Past the limit, the rate does not level off: it falls.** On the steep tape the ten checked about 3 million a second for a minute, and then 0.2 to 1.3 million, with the lag at 60 to 90 s.
Shares were changing all that time, and the burst below has the rest of the explanation.

## The burst

| | At b5bb00467 | At 795a2489f, with [slices kept](../../experiments/slices-kept-in-a-backlog) | At a41ee0717 |
|---|---|---|---|
| Simulators' machines | 15, of which 11 were over 70% busy | 30, of which 14 were | 23, of which 3 were. The hosts withheld little, and their processors were older |
| The load | Pieces came up to 4.5 s late | It fell 48 s behind | It fell 36 s behind |
| Violations, where 17,000 are planted | 146,893 | Not verified | 5.9 million |
| False, missed or late | None | | None |
| Reported within 10 s | 2.8%: all before the burst, 57% in its first 10 s, and none afterwards | | 0.07%: all before the burst, and 3% in its first 10 s |

**None is the run that was asked for,** since no set of machines held the load. The further violations are deadlines that the starved simulators truly broke.
More machines did not help, so we take the limit for one thread that has a busy actor. [The first run](proof-runs.md#the-burst-at-debb4629), with 48%, stays the only one that held its rate.
These are a starved application at ten times the reference load, and they show a weakness of their own. The profile is of the first.

**The backlog then drained at about a twentieth of real time,** long after the load had ended, with half of the cores idle. Five minutes on, the lag was 295 s.

| Measurement | |
|---|---|
| Questions | 11,000 to 20,000 a second, as hops of seconds are beyond all witnesses. `settled-promptly` and `right-truck` together asked more than `paid-release` |
| Decoding pieces again for those | 11% of the busy time at first, and 30% at the end. The collector took another 24% |
| How far partitions stood apart | 10 s, which is 20 GB of decoded records. The eight monitors had room for about 17 |
| Step windows | 8% of judging, with hardly a search. That cause is gone |

Our first guess was a sweep of all rows, which had 20%. It was no sweep.
The second was a vicious circle: decoded records expire after 7.5 s on the clock, which at that pace is 0.4 s of the log. The patch ends that expiry, and the second run was no faster, though it was too starved to judge by.

The third run drained no faster, and its profile shows what those visits are. They took 38% of all time, and waking keys another 5%. Over a fifth of the visits' time went into counting steps.
We infer that each step of a busy actor wakes every key whose message still waits in its mailbox. With half a minute of mail, that is every such key in every slice.

| What we would try next | Why |
|---|---|
| Wake a step window only by a step that can follow its trigger | The visits above |
| Keep all monitors' partitions within 2 s of each other, once all are late anyway | They would share the decoded slices |

## A hundred Pekko JVMs, at db36d08f3

The set-up is the first run's. In health the median machine was 67% busy, and a tenth were over 85%.

| | In health, 90 s | The deploy's first 240 s | Afterwards |
|---|---|---|---|
| The application | 375,000 messages a second | It fell to a third, as members became unreachable and successors could not join | Its cluster came apart |
| Violations | 958 | 42,580 | 74,617, at up to 1,800 a second |
| **Reported within 10 s** | **All** | **97.7%** | **37%** |
| Reported in the end | All | 99.4%, and most others are suspects | All |
| Triggers under a gap | 29 of 6.6 million | 0.3% | 10% |
| The monitors' cores | 2.1 | 13 | 10 to 13 |

**Over the whole run 60% were in time, where the first had 21%.** The floods differ, so those two figures compare only roughly. In the samples that we read, the monitors' lag stayed under 2 s. Nothing was false or missed, and no chain was short.
The deploy did not finish, so the container's death was not tested again. There was no run without the agent this time.

**`verify` counted 2,935 late answers, of up to 66 s,** since it judges by what its reader saw. A report here is 24 kB, and the reader took 9 to 16 MB a second, so it fell up to 51 s behind the ledger, with the gaps in the same queue.
The monitor that served it used under 0.4 of a core for that. In the worst minute the hundred machines were also sending their logs to the reader's machine, but one gap came after 11 s before that.
By their own stamps, 64% of the reports were acknowledged within 10 s. We did not check the gaps' stamps.

It also counted 457 false links. The five that it printed are dead letters on a node that had downed itself. The lab logs those through an actor, which we think had stopped by then. [A later run](a-hundred-jvms-again.md#the-false-links) bore that out.

In the last flood the archive's thread took 0.6 to 0.8 of a core on each monitor, three quarters of it to read postings. That is the next limit.

## The thousand nodes, at 96efc41c6

1,000 nodes ran on 481 machines of 2 cores, after the test of the links had left out 8. The leader and another voter were destroyed from 60 s on, and ten machines with 20 nodes after about 102 s.

| Second | What happened | Violations | In time | With a report or a suspect in the end |
|---|---|---|---|---|
| 0 to 100 | Health with one slow machine, and then two monitors die | 4,046 | **99.95%** (it was 92%) | All |
| 100 to 150 | Ten machines are lost. The lag reaches 12.6 s, and is gone 10 s later | 28,886 | 2.7% | **99.9%** (it was 12%) |

None was false, missed or late, no chain was short, and the longest answer took 8.3 s. Another 7,089 lay too near the loss for the logs to judge them.
**Both shares meet their targets.** The third target, under 0.1% of triggers under a gap before the loss, has no figure: the loss put the older open matches of long rules under its gap, and `verify` counts those by their own time. Seven rows of gaps had been shown by then.

| ms after a slice's end, in 18 s of health | Half | 90% | Last | Who was last |
|---|---|---|---|---|
| Pieces arrived, of 1,000 nodes | 79 | 158 | 1,167 | One node, in 31% of the slices |
| Linked | | | 1,325 | |
| Judged, of 60 partitions | 3,665 | 4,142 | 4,608 | One monitor, in 42% |
| Covered, of 10 monitors | 5,047 | 5,120 | 5,120 | |

A report was stored 3.5 s after its violation, and the slowest 1% after 5.2 s. A monitor spent 0.5 to 0.9 cores computing, 0.2 to 0.3 sending and 0.05 on its disk, and two waited for a core as long as they computed.
A message took 6,557 ns, against [a limit of 370](roofline.md). The tails are the slowest machine's, and keys that wait for answers about its records.

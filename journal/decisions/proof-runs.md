# The brief's own runs, with the queue

## The questions

They were written before the runs. [The last runs](many-machines.md) answered none of them with a pass, and two had no verdict.

1. **Does the tenfold burst survive two power losses, and do ten unequal monitors carry 1.8 times what five do?** On one machine the monitors share a disk, a memory and a clock,
   and a killed process keeps its unsynced writes and resets its connections. Ten monitors of 8 cores take the burst from 14 machines of simulators. Ten of 2 cores are the fewest that a tape can overload.
2. **Do real JVMs on separate machines behave as their tapes do?** A hundred Pekko JVMs at 3,750 messages a second each need over a hundred cores. Each machine has 4, so that a successor has two of its own.
3. **Do a thousand clocks, links and crowded cores spoil it?** One machine can only imitate those.


All runs have TLS and the 20 rules, on AMD EPYC virtual machines whose traffic passes through tunnels on their own cores, with round trips of 2 ms.
One loop took 0.8 to 1.2 s on ten of them, and at times the host withheld 70% of one machine's cores. Monitors touch their heaps beforehand. Each run was made once.
[`experiments/many-machines`](../../experiments/many-machines) starts a monitor with a profile, and follows the cluster.
A power loss is silent: the machine is cut off first, and then loses its unsynced writes.

## The burst, at debb4629

Ten monitors of 8 cores and 16 GB of heap. Twelve machines ran the simulators, which held the rate, though one was 86% busy in the burst. The leader and another voter lost power 18 s into it.

| What | Found |
|---|---|
| Messages, violations | 560 million, 16,579 |
| False, missed or late | None. The longest answer took 8.3 s |
| **Reported within 10 s** | **48%**, against a target of 99% |
| Reported ten minutes later | 94%, and late checking was still under way |
| Before the fault, at 14 million a second | A lag of 3.3 s, with 45% of the cores idle and no thread over half a core |
| A new leader; the two taken out | After 1.4 s; after 5.9 s, since under overload silence was taken for starvation |
| The lag afterwards | It jumped to 24 s, grew by 0.8 s a second for over a minute, and was gone after 140 s |

**The machines mostly waited.** While they caught up, 40 to 50% of the cores were idle. Linking took 34% of the time and the slices' one thread 14%.
Two fifths of both went into decoding pieces again for questions, since replays at different places had pushed each other's slices out of memory.
`paid-release` gave way in the burst's first second, and left 200,000 triggers to late checking. 799 of the 940 gaps were for giving way.

## Five and ten monitors, at debb4629

A tape climbs from 0.3 to 6 million messages a second in 120 s. The monitors have 2 cores and 5 GB, and start cold. The limit is the rate at which the lag passed 5 s for good. These runs were not verified.

| Monitors | Limit, million a second |
|---|---|
| The first five | 2.9 |
| The other five | 4.2 |
| All ten | Over 5.9: the lag was 4.6 s when the tape ended |

So ten carried at least 1.7 times the mean of the fives. The tape was too low to say more. At the limit the machines were busy: about 120% of a core for the monitor, 20% withheld, and the rest for the tunnel.

## A hundred Pekko JVMs, at debb4629

Each JVM has two cores, and its successor two more. Five monitors have 8 cores. Ids are text. After 70 s a JVM is replaced every 3 s, and at 385 s a container is killed.
[The settings of Pekko](many-machines.md#a-hundred-pekko-jvms) are as before.

| | In health, 90 s | In the deploy and after |
|---|---|---|
| Violations | 910 | 338,000 |
| **Reported within 10 s** | **All** | **21%**. Ten minutes later 63% had reports |
| Triggers under a gap | 4 of 6.4 million, whose windows reached into the deploy | 2.7% |
| Questions a second | 230, where [there were 20,000](many-machines.md#a-hundred-pekko-jvms) | 20,000 |
| The monitors' cores | 2.1 | 14 |

Nothing was false, missed or late, and the killed container lost no send or receive. `verify` counted 2,133 false links, which were [events that the lab did not log](../bugs/tests/lab-did-not-log-a-hand-over.md).
It also counted 1,957 short chains. We looked at three of those: each lacked a late match, which it gained minutes afterwards, when late checking had come that far.

**The deploy breaks the rules a thousand times a second, truly.** Shards move, messages wait in the regions for up to 40 s, and `capture-answered` allows 5.
Without the agent the application was hardly better off, so that is not the agent's doing:

| Second | Thousands of messages a second, with the agent and without | The busier half of the median machine | Of the 90th percentile |
|---|---|---|---|
| 0 to 50 | 357, 357 | 59%, 53% | 77%, 68% |
| 100 to 150 | 349, 369 | 61%, 56% | 90%, 83% |
| 200 to 250 | 330, 362 | 62%, 59% | 94%, 89% |

So a tenth of the machines were over the 70% that a load's machines should keep to, in both runs.

In the flood the monitors used a third of their cores, and single threads were the limit. Judging took 34% of the time, over half of it on triggers that waited and were judged again.
The archive's thread took 19%, nearly all to read the postings of busy keys. Late checking then made only 200 reports a second, on otherwise idle monitors.
110,000 triggers stayed unchecked because "records that could change the verdict are missing", though no JVM had lost any.

## A rehearsal for the thousand

1,000 simulated nodes on 89 machines, and ten monitors of 4 cores, at the reference load. It has no verdict, since the machines were given back first.

| ms after a slice's end, in 20 s before any fault | Half | 90% | Last | Who was last |
|---|---|---|---|---|
| Pieces arrived | 54 | 180 | 313 | One monitor, in 90% of the slices |
| Linked | | | 504 | |
| Judged | 1,657 | 2,352 | 4,904 | That monitor, in 84% |
| Covered | 5,598 | 5,601 | 5,601 | |

**The tail was one slow machine.** Its host withheld 70% of its cores for 30 s, and the whole cluster fell 12 s behind, with nine monitors at under a core each.
Its share changed 14 times in 70 s, and was whole again six seconds after it had been nothing. Each move restored partitions, so it then lagged by its own catching up.

After a machine with 12 nodes was lost, the lag was 12 s for 25 s. Gaps listed 3.2 million keys, and `causeline gaps` took over 20 s.

## The burst again, at 5661ed03

By then backups pulled checkpoints with no cap, a silent monitor got 0.5 s more and not 5, and [no clause was blamed for a surge](blame-in-a-surge.md).
We had advised that last change from the first run, in which giving way cost more than it saved. **That advice was wrong.**

These hosts were slower, and one simulator fell 4 s behind, so some hops took seconds. The two were taken out 2.9 s after the power loss. Then checking all but stopped,
until the 180 s without blame had run out, and went on at 6 to 8 million messages a second as soon as a clause could give way.
Of 17,256 violations, **27.5% were reported in time.** None was false, missed or late.

| In 10 s of the burst, before the fault | |
|---|---|
| A report is stored, after its violation | 6.0 s typically, and 9.3 s for the slowest 1% |
| A monitor's 8 cores | 2.4 to 3.4 computing, 0.4 sending, 0.2 on the disk, 0.1 to 0.3 waiting for it; 0.7 to 3.9 waiting for a core |
| A message | 2,830 ns, against [a limit of 370](roofline.md). Linking took 1,003 and judging 881 |

`paid-release` asked 94% of all questions. A third of the judging threads' time was in one search, which the next section explains.

## The thousand nodes, at f2c85d17

No more than 500 machines were to be had. So 1,000 simulated nodes ran on 489 machines of 2 cores, all each other's peers, against ten monitors of 8 cores.
Every simulator held its rate. The median machine was 44% busy, the 90th percentile 66%, and the busiest 96%.
The leader and another voter were destroyed about 60 s into the load. Ten machines with 20 nodes followed after about 100 s, and each node was declared gone after 20 to 40 s of silence.

| Second | What happened | Violations | In time | With a report or a suspect in the end |
|---|---|---|---|---|
| 0 to 70 | Health, and then two monitors die. No gap | 2,790 | **All** | All |
| 70 to 100 | A storm of 100,000 questions in 5 s, and then another | 1,277 | **74%** | 99.8% |
| 100 to 150 | Ten machines are lost, with the messages to them. The lag reaches 43 s | 10,421 | 0.2% | **12%** |

None was false, missed or late, and the longest answer took 8.1 s. Another 25,197 violations and reports lay too near the lost machines' last moment for the logs to judge them.
**Both targets were missed:** 92% were in time until the machines were lost, and 12% were told afterwards, where each should be 99%. Most of those 10,421 are of the flows that the loss itself broke.

| ms after a slice's end, in 18 s of health | Half | 90% | Last | Last, in the worst 1% of slices | Who was last |
|---|---|---|---|---|---|
| Pieces arrived, of 1,000 nodes | 118 | 152 | 389 | 1,495 | One node, in 23% of the slices |
| Stored thrice | 135 | 172 | 423 | 1,527 | The same |
| Linked | | | 497 | 1,585 | |
| Judged, of 60 partitions | 1,272 | 1,495 | 1,724 | 2,678 | No partition in over 8% |
| Covered, of 10 monitors | 2,088 | 2,116 | 2,116 | 3,164 | |

A report was stored 1.4 s after its violation, and the slowest 1% after 2.5 s. A monitor spent 0.31 to 0.57 cores computing, 0.13 to 0.19 sending, 0.05 to 0.07 on its disk and 0.02 waiting for it, and was otherwise idle.
A slice took 620 ms of processor time against [a limit of 55](where-the-time-goes.md#the-limit): ten young monitors at a tenth of their capacity mostly pay fixed costs.
The first tail is the slowest of a thousand machines, and adds 240 ms to a slice. The second is keys that wait for answers.

## What stands in the way

**One search spoiled all three runs.** `within 5 steps` counts the steps that an actor took *after* the trigger, in causal order. When a message takes seconds to reach a busy actor,
that actor has taken many steps meanwhile, and any of them may follow the trigger by accident. `StepWindow.countBackFrom` decides that by a search from both ends, through seconds of the whole fleet's traffic.
One stalled machine, a shard's hand-over or a starved simulator causes thousands of those at once.

| Measurement | Burst | Thousand |
|---|---|---|
| That search's share of the judging threads' time | 33% | 32% |
| `paid-release`'s share of the questions | 94% | 63% |
| The slices' one thread, where it was busiest | 87% of a core | 94%, of which three quarters answered alone |
| The monitors' idle cores meanwhile | 20 to 60% | 35 to 65% |

So the machines wait, and for one thread. We first blamed answers that outgrow their room and are made again. The profile shows something else: each turn's first batch of questions was answered on that thread alone, and used up the turn.
Sharing that work helps the other rules. Only a cheaper proof of "no" would get these triggers their verdicts in time.
For the thousand, we infer a stalled machine from the same profile, and did not find which.

The second obstacle is what a lost machine leaves. Its own broken flows, some 9,000 in 10 s, are nearly all left under a gap with no suspect, since a clause shows at most 300 suspects a second and none near time that is still to be checked late.
We did not measure which of those two limits cost more.

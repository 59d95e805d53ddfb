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

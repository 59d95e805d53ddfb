# Runs on many machines after the rebuild

## The questions

They were written before the runs.

1. **Do ten monitors carry 1.8 times what five do, and does the tenfold burst survive two that lose power?** One machine of 32 cores carries
   that burst only narrowly, with all five alive. Its monitors share one disk and one memory, and talk over loopback. A killed process also keeps
   its unsynced writes. Ten machines of 2 cores are the fewest for the ratio, since a tape must be able to overload ten. The burst gets ten of 8 cores, as its goal allows.
2. **Do real agents behave as simulated ones do?** A hundred Pekko JVMs at 3,750 messages a second each need about a hundred cores. Each machine has 2, since a successor starts beside its founder.
3. **Does it hold on 1,000 small machines?** The [last such run](scale-runs.md#the-thousand) failed where 1,000 nodes on three fast machines passed.
   So the answer depends on a thousand clocks, links and crowded cores, which one machine can only imitate.

All runs have TLS and the 20 rules, on AMD EPYC virtual machines whose traffic passes through tunnels on their own cores. One loop took 0.9 to 2.3 s on ten of them.
Each run was made once. [`experiments/many-machines`](../../experiments/many-machines) starts a monitor with a profile, and follows the cluster.
**None of the three passed.**

## The rehearsals

| On one machine | Result |
|---|---|
| `KILL=2 NODES=1000 bench/burst 1 --slow-hops`, 32 cores | All 4,028 violations in time. 2 of 30 million triggers were never checked, for a cause that we did not find |
| `bench/monitors 1500000 1000 60 --slow-hops`, while the host withheld cores | All 3,449 reported, 0.2% of triggers checked late, and 117,000 messages a core-second |
| `lab/check fleet-day` with 1,000 nodes and three lost machines, at 15,000 messages a second | Passed |
| Five Pekko JVMs with a rolling deploy and a killed container, 8 cores | All 357 reported, and 4.6% of triggers under a gap |

They were too weak in three ways. None had two deaths in a tenfold burst, none had a hundred JVMs, and none had silent nodes at the full rate.

## Five and ten monitors

A tape climbs from 0.35 to 7 million messages a second in 130 s. The limit is the rate on offer when the first gap for overload appeared, to within 0.13 million.
A climb overstates what can be held, since monitors may lag for some seconds. The monitors have 2 cores and a heap of 5 GB, start cold, and are of 3a8eeb88. These runs were not verified.

| Monitors | Limit, million a second |
|---|---|
| The first five, heap not touched beforehand | 3.0 |
| The first five | 3.3 |
| The other five | 2.0 |
| All ten | 4.4 |

Ten carried 1.7 times the mean of the two fives, and 2.2 times the slower five. Partitions are dealt out equally, so the slowest machine sets the pace. Dealing them by speed is the next step.
A first touch of memory costs 4.5 s a gigabyte there, and touching the heap ahead of a burst took half a core for 20 s. Touching it from another process beforehand did not help,
so the other runs have `-XX:+AlwaysPreTouch`. Near the limit, the optimising compiler had 18% of the profile, judging 22%, linking and slices 20%, and sockets 13%.

## The burst, with two losing power

Ten monitors of 8 cores, of the same build, carried 14.7 million messages a second for 14 s with a lag of 2 s and no gap, on 2 to 3.7 cores each. The leader and another voter then lost power.
The lag jumped to 14 s, and all put time aside 8 s later, with a quarter to two thirds of their cores idle. Six minutes after the load, a million triggers of one rule were still unchecked,
single threads were saturated, and `checkedThrough` stood still for over 40 s. [That has an entry](../bugs/overload/searches-for-a-feared-fall.md), and a fix that has not run on real monitors.
`verify` did not finish 546 million messages in the 330 s that we gave it on 32 GB, so the run has no verdict.

## A hundred Pekko JVMs

The first start never reached its load. The shard coordinators' machine was saturated by placing 800 shards of each kind, and the cluster then downed itself.
The second had 200 shards, `retry-interval` 3 s, `acceptable-heartbeat-pause` and `stable-after` 15 s, and neither `down-all-when-unstable` nor `propagate-harmless-quarantine-events`.
It held 375,000 messages a second for two minutes, against five monitors of 4 cores at 789f1496.

| 100 nodes, on the same monitors' machines | Cores | Questions a second |
|---|---|---|
| Simulated | 1.5 | About 400 |
| Real | 5.1 | About 20,000 |

Judging had 38% of the profile, and answering questions 22%. The simulator had hidden two faults, and both are mended, but not shown so at this size.

- [A clause that gave way once never came back](../bugs/overload/searches-prolong-a-flood.md), and left 86% of its triggers unchecked.
- The walk for witnesses followed a handler's read of an old future back to the JVM's start. On three JVMs the fix took 9,344 questions to 2,359.

Probably over half of the questions have three other causes, which remain: hops of about a second, step windows on an entity that has just started, and a busy actor's steps across slices.

The deploy replaced ten JVMs every 25 s. Two JVMs saturated a machine's 2 cores, members became unreachable, hardly any founder left, and the load fell to 22,000 a second.
We made no run without the agent, so its part in that is unknown. Next time a successor needs cores of its own. `verify` did not fetch the 75,000 reports and their gaps in 200 s, so this run has no verdict either.

## A thousand machines

Ten monitors of 8 cores at d3aa328e took the reference load from 1,000 nodes on 968 machines of one core. The test of the links had left out 21 more.
Four machines lost their links after that test, and held up the start until we destroyed them. [That is mended since](../bugs/tests/machine-holds-up-the-start.md). So four nodes were lost before the first message,
and the run has no time without a loss. Two monitors were destroyed about 105 and 135 s after the start, ten machines were lost at about 140 s, and the load ended at 200 s.
Their nodes were declared gone only after that, so the limit on later flows was not tested.

| What | Found | [Before the rebuild](scale-runs.md#the-thousand) |
|---|---|---|
| Messages | 275 million | 235 million |
| False reports, false links, silent misses and lost reports | None | None false or missed |
| Late answers | None; the longest took 8.0 s | 473 |
| Violations reported | 19,993 of 20,290, and 291 more as suspects | 19,205 of 62,345 |
| Of all violations, reported within 10 s | 13% | |
| Triggers under a gap | 71% | 74% |
| Cores of each monitor | About 2.0 | 2.4 to 2.9 |

The one small machine that we looked at had no idle time: 48% in the kernel, and 40% taken by the host. One simulator fell 24 s behind, and some node was silent in every sample.
Slow hops gave 60,000 questions a second, so clauses gave way from the 36th second. The two `until` rules and the concurrency rule held for no trigger at all, since each stood beside a loss.
This has not been reproduced on one machine.

## Release 0.2.0 on monitors of 4 cores

These runs of 0727cba5 took 65 to 120 s each. None had a false, missed or late answer.

| Monitors | Messages a second | Violations reported | Triggers under a gap | Delay, p99 | Longest delay | Cores in all |
|---|---|---|---|---|---|---|
| 5 | 1.5 million | All 6,017 | 6 of 44 million | 3.8 s | 5.3 s | 5.8 |
| 5 | 1.5 million, from 1,000 nodes | All 3,623 | None | 3.9 s | 4.8 s | 7.7 |
| 10 | 3 million | All 7,444 | None | 3.5 s | 4.5 s | 13.1 |
| 5 | 750,000, with `--awkward` | All 1,664 | 6 of 12 million | 3.1 s | 6.3 s | 6.2 |
| 5, and two are killed | 1 million | All 2,383 | None | 3.8 s | 5.8 s | 5.2 before |
| 5, and two are killed | 1.5 million | 3,847 of 3,851, a third of them by late checking | **70%** | 8.7 s | 9.5 s | |

Each of five received 48 MB a second at 1.5 million. Five failed at 3 million, and ten at 6.7.

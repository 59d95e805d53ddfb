# The agent's last fixes: what they cost, what they gave up, and what ran

Two testers tried ordinary code, and then the fixes. The second made 14 finds, of which 8 were caused by those fixes. Each has its entry under [bugs](../README.md#bugs).
Most came from two changes: [a frame of its own for a task on a library's pool](../bugs/order/task-on-a-servers-pool.md), and taking an order away that had hidden other holes. No tester has tried the mends after 9984d5f12.

## Cost

`bench/run agent-cost --runs 3 --warm-up 4 --width 2 --arms NO_AGENT,CAUSELINE` ran once on each commit, in turn, on the same four cores of a busy machine. [The figures beside 0.8.0](what-the-agent-still-costs.md) are from an idle one.

| ns each, with the agent: median and range | 59572c8e0 | c4a81e76c | No agent, in the two runs |
|---|---|---|---|
| Message | 284 (202 to 306) | 203 (203 to 321) | 131, 138 |
| Callback | 175 (172 to 196) | 188 (174 to 212) | 74, 77 |
| Ask | 1,156 (1,136 to 1,183) | 1,186 (1,136 to 1,630) | 408, 447 |
| Queued task | 185 (182 to 187) | 200 (194 to 250) | 103, 109 |
| Reactor's `flatMap` | 170 (169 to 187) | 230 (179 to 234) | 133, 133 |

Allocation is the same in all. A message shows no change. **`flatMap` is dearer:** a second pair of runs gave 196 (196 to 222) and 271 (197 to 276). The best runs are alike, so the two new hooks, for a gate's flag and a subscriber's function, may only upset the compiler's inlining. That was not traced. Tasks on libraries' pools, fibers and the application's start were not timed.

## Verdicts that became unknown

| Was decided | Why nothing else was sound |
|---|---|
| Two actors' tasks on a library's only thread, and such a task against the loop's own work | [They bring their givers' pasts, and strangers may meet there](../bugs/order/task-on-a-servers-pool.md) |
| A Netty loop's task after one that has waited | [It may be another channel's](../bugs/order/event-loop-forgets-its-own-order.md) |
| Races of a fiber whose try came too late, or after a failed `raceAll` | [Nothing shows whether the answer is heeded](../bugs/order/fibers-lost-try-is-no-wait.md) |
| Races behind a pipeline's gate, or a replayed value | These are joins that are not followed, and [gave false reports](../bugs/order/gate-of-a-pipeline-is-unseen.md) |
| Earlier: [queued calls and unknown libraries' threads](whose-code-it-is.md), and [a kept record](../bugs/services/record-from-a-queue-is-no-cause.md) | See there |

## What ran

| Check | Commit | Result |
|---|---|---|
| `lab/ditto/run` | 7741c4573 | Passes: five complete reports for each broken rule, and no gap |
| `lab/check pekko-reference` | c4a81e76c | Passes: 394 of 394 violations reported |
| The 29 finds of 0.8.0's agent | 9984d5f12 | 27 pass. spring-async and upload fail, as they must |
| The controls of ten of those | ff6fd4c9d | Pass. The others' had passed before |
| The tests of strangers, waits and failures, with 0.8.0's agent | | 81 scenes fail, 123 do, and the class as a whole |
| `agent/matrix`: Pekko 1.7.0 on JDK 21 and 25 | 59572c8e0 | Pass, in about 15 minutes each |
| Pekko 2.0.0 on JDK 21 | 9984d5f12 | [Six tests fail](../bugs/tests/pekko-2-cell.md) |
| `agent/scala-3` on JDK 17 | 7741c4573 | Passes |
| `agent/releases`: the effect libraries, three of Guava's, and Akka 2.6.14 | From 71048bf0b on | Pass |

At 6c00fac14, JDK 17 passed on Pekko 1.0.3, 1.1.5 and Akka 2.6.21, and JDK 25 on Pekko 1.0.3.
**Not run:** Pekko 1.0.3, 1.1.5 and Akka on JDK 21; the last two on JDK 25; Pekko 2 on JDK 17 and 25. Of the several hundred older finds only five ran, and kept their reports.

## Leads

- Wrong now, and right in 0.8.0: a subclass that stores the answer of `super.cancel` orders a caller that ignores it. A joiner follows only the last of two cancellers.
- Wrong in both: Netty's `sync()` and Tomcat's `awaitTermination` order nothing, `GlobalEventExecutor` orders strangers, and a `persist` handler does not follow what the plugin's future has sent.

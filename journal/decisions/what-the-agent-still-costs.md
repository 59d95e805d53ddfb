# What the agent still costs, and what stands in the way

The targets were 100 ns for a queued task, 1,100 ns for an ask, 1.3 times for `flatMap`, and 3% for an aged application's p99.
[The line](a-line-for-queued-tasks.md) and [standstills](short-path-for-pipelines.md) have each change's own gain.

## Side by side

`bench/run agent-cost --runs 5 --warm-up 4 --width 2` ran on two commits in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. 0.8.0 had the new cases patched in.

| ns added, in each run | 92d3b95e8 (0.8.0) | ab293d602 | Target |
|---|---|---|---|
| A queued future | 866, 738, 804 | 148, 161, 152 | 100 |
| An ask | 1,772, 1,263, 1,260 | 1,312, 971, 1,101 | 1,100 |
| Reactor's `flatMap`, times | 3.2, 3.5, 3.0 | 1.6, 1.5, 1.6 | 1.3 |
| RxJava's `flatMap`, times | 4.7, 5.9, 5.7 | 2.3, 2.2, 2.0 | 1.3 |
| A message | 150, 116, 128 | 166, 94, 146 | |
| A persistent actor's | 488, 295, 219 | 219, 194, 211 | |
| A callback | 204, 146, 144 | 153, 142, 153 | |

The host kept the cores waiting for 8 s in the first run of 0.8.0. An ask with no agent took from 481 to 677 ns from run to run, so the ask's rows show no sure gain.

Later changes made a queued future cheaper still, and were timed only on crowded cores. Two JVMs ran side by side, three times, and swapped cores:

| ns a task, in all | No agent | 0.8.0 | e6839dfb1 |
|---|---|---|---|
| A future | 176, 180, 178 | 1,441, 1,558, 1,615 | 381, 366, 388 |
| A lambda | 133, 134, 136 | 1,271, 1,286, 1,280 | 300, 297, 313 |

Whether either now keeps 100 ns on idle cores is not known, so the target counts as missed.

## Queued tasks

With no agent a task takes 66 ns, most of it in the atomic operations of the queue, the worker and the future.
What remains has no large part. By the profile of a future on crowded cores, in percent of both threads' time:

| Share | Is |
|---|---|
| 8 | Unwrapping the task, to learn whether an unknown library gives it for somebody else |
| 11 | The rest of giving it: whose class it is, and whether the giver has a past |
| 16 | Beginning it. A third of that is the first touch of the task on this core, which the pool would otherwise pay |
| 5 | Noting who made it, that its result has no past, and its end |

## `flatMap`

By our count from the source, an element of RxJava's passes about 14 methods that return nothing, 20 accesses to its methods' own objects, and 25 to others. Of those, about eight are to the JDK's atomics, which have no room for a note.
With no agent it takes 100 ns, so 1.3 times leaves half a nanosecond for each of these. An access to another object needs its class word, a table and the note, and one of the JDK's an identity hash and a weak reference besides.
Reads of other objects are still a fifth of the time. OpenTelemetry's agent, which follows no join, takes RxJava to 1.6 times and Reactor to 1.4.

Only fewer marks would reach the target. To leave out an operator's accesses needs a list of those that never join, by release, and [that design was refused](joins-through-shared-state.md) because one mistake is a false report.

## Asks

**The ask has become dearer since 0.6.0,** which had never run beside a later agent. In four pairs on crowded cores, 0.6.0 took 2,088 to 2,228 ns and this agent 2,465 to 2,781, against 768 with no agent.
It adds 780 bytes in place of 570. The one large new part is the [`Descent`](records-only-where-order-branches.md), which spares chains of callbacks their records: 150 bytes, and 3% of the time before it was copied in one piece.
That copy gained too little to show alone.

| Share of an ask's time, under the profiler | Is |
|---|---|
| 40 | Pekko and Scala |
| 14 | Three records: the step, the callback's strand, and its receive of the reply. The clock is over a quarter of that |
| 11 | Three set-ups: the time-out's, and two callbacks' |
| 8 | The two sends |
| 6 | Merging the future that `flatMap` returns |
| 21 | Frames, completions and lines, in a dozen hooks of 1 to 3% each |

We planned to send the reply from the [lane](short-path-in-the-agent.md), for about 3%, and did not: the ask's own callback runs inside the reply, and needs the frames anyway.
One record for a strand and its receive would save about 5%, and is a new format.

## The application's p99

**Nothing here changed it, and it was not timed again.** Its applications use neither pipelines nor roots' queues. We counted in place of timing, with one trace of `bench/mirror footprint --app accounts --methods`:

| For a message, which wakes 34 threads | Instructions | Cache lines |
|---|---|---|
| The application and the framework | 163,000 | 10,990 |
| The agent's own methods | 12,000 | 796 |
| Hooks that are inlined, at most | 4,000 | 128 |

So the hooks add 7 to 8% to the lines that a message touches, which matches the 7% of processor time [measured before](the-agents-time.md). The agent's process takes 1.5 points by itself.
To keep 3%, the hooks would have to lose over two thirds of their lines. Half of them are in the hooks for a send and a receive, at 9 and 10 lines a call: a command of Pekko's persistence has 21 of each, nearly all the framework's own.
No one load of data accounts for more than 17 of the 924 lines. We had hoped for one hook that the last fixes had made fat, and found none.

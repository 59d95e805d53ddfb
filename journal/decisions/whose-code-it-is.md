# Code that is on no list is unknown, and not the application's

**The problem.** Three lists and a fourth test said which code was a library's, and all else counted as the application's. That made false orders, which hide races and which no gap shows:
ZIO's timer ordered all sleepers, and OkHttp gave one caller's past to another's call. The generated test failed on 17 of its 29 single routes.

**The decision.** `Whose.of` has three answers. A class is *listed* (`Libraries`, the only list), *own* (it lies in the root package of an actor or of a system's maker, or names one or the framework), or *unknown*.
It is asked when a task runs, since a pool is often made before the first actor. A typed actor's author now counts as an actor; before, only a classic actor's class did.

## A pool of one thread

| Its maker | Its tasks |
|---|---|
| Own code, the framework, or a factory for one thread that the application calls (`Schedulers.single`, Monix's `singleThread`, Guava) | Follow each other |
| A shared scheduler of Reactor or RxJava | Follow those of the same worker |
| The JDK, an I/O library, or the timer of ZIO, cats-effect, Monix or Mutiny | Follow none |
| Anybody else | Have an unknown past, dated at the end of the task before |

| Option for Reactor and RxJava | Why not |
|---|---|
| No order, as for ZIO's timer | A worker does promise order, and `publishOn` rests on it. Correct flows would become gaps or false reports |
| An unknown past | Every busy scheduler would turn the races behind it into suspects, and those are true reports today |
| Hooks on each worker | Each would be one more that a release can lack. A task already holds its worker's list of tasks, and if that cannot be read, its past is unknown |

## A task that may have waited in a library's queue

The first idea was only to doubt what an unknown library's task gives. But the find's control failed too: a second caller, who is no task, can start the first one's call.

| Option | Why not |
|---|---|
| Doubt every task of an unknown library | The true races behind OkHttp, Spring and database drivers would all become suspects |
| Doubt it if the giving class has a queue | The same for OkHttp, and a guess |

So there are two tests, and either is enough.

- **It was made in another turn.** The constructors of unlisted `Runnable`s and `Callable`s are woven. A task that the application's code gives directly is exempt.
- **It is given by an unknown library's task, with no code of the application's or of a listed pipeline on the stack.** This is for lambdas, which cannot be woven. A task that came with the running one is exempt, as in a hop through a timer.
  So is what a root's loop gives, which stays a root.

**What it costs.** A library's loop that was itself given by code with a past, and that hands its work to a pool, now gives unknown pasts where it gave its starter's.
Verdicts that depend on the earlier tasks of an unknown library's one thread, such as Spring's default scheduler, are gaps.

**Not seen still.** A library that calls the application from its own queue with no pool between, or from a future's callback. That is among [the assumptions](../../docs/promises.md#assumptions).

**Tests.** `LibrariesIT.strangersStayStrangers` sends six flows, in turn and at once, over each of its hops and over routes that it draws from them. No flow may come after another, and each must keep its own past.

## What the fixes for threads and libraries cost

`bench/run agent-cost --runs 3 --warm-up 4 --width 2 --arms NO_AGENT,CAUSELINE`, with 0.8.0's agent and with that of a0d2fc5dd, which also has the fixes for Pekko.
The two ran at the same time on four cores each, on a machine with a load of 90, so only a large change would show. The figures are the nanoseconds that the agent adds, by the medians.

| Each | 0.8.0 | Now |
|---|---|---|
| Message | 216 | 231 |
| Queued task | 1,351 | 1,430 |
| Ask | 1,451 | 2,361 |
| Ask, again with the cores swapped | 1,671 | 1,761 |

The ranges of the first two rows overlap. In the first, one run of 0.8.0 and two of today's shed records. An ask costs more in both pairs, by 5% in the steadier one. Allocation is within 2%.
Fibers, looks, the pools' loops and the application's start were not timed.

Eclipse Ditto passed `lab/ditto/run` on e7e308557: no report and no gap under its ten healthy rules, and complete reports under the three broken ones.
The doubts have since been [narrowed to tasks that serve somebody](../bugs/order/housekeeping-made-suspects.md).

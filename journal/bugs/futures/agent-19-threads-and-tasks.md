# Order through threads, parallel streams and routers (agent-16, agent-18, agent-19)

Found by the examination of the agent. Each gave false reports, because a hand-over had no record.

| Id | How it showed | Cause | Fix | Scenes of `OrderIT` |
|---|---|---|---|---|
| agent-19 | `Thread.start` and `Thread.join` ordered nothing | They had no hooks | A thread is a task of whoever starts it, and `join` reads its end (`Threads`) | `ownThread`, `threadSubclass`, `joinOfAnothersThread`, and from JDK 21 `virtualThread` |
| agent-16 | The work of a parallel stream, or of `invokeAny`, was no cause of what followed | A fork-join task got its maker only when it was forked, so the root passed for a cached future | Whoever invokes a task has made it | `parallelStreamCauses`, `invokeAny` |
| agent-18 | A scatter-gather router's time-out was not caused by the request | The router's timer ran as the framework's own work, which has no past | What such a timer completes, and the failure that is piped on, carry the request's stamp | `scatterGatherTimeOut`, `scatterGatherToNobody`, `tailChoppingTimeOut` |

A thread is the application's if application code calls `start`. Its class and its task cannot tell: a pool's thread factory often wraps both, and that thread would then belong to whichever
actor first needed it (`poolThread`). Kotlin's coroutines, cats-effect and ZIO start their own workers, and are
left out by name, which no test covers. Another library's worker counts as a task of whoever first needed it. A subclass overrides `run`, so the task begins when the thread first needs a frame, and its second is counted from `start`.

## The examination's leads

| Lead | Outcome |
|---|---|
| `pool.execute(new Thread(task))` made the task a root | Fixed (`threadAsTask`) |
| `get()` on a cancelled task was put after the task's end | Fixed (`cancelledTask`) |
| A second callback beside `pipeTo` added a receive | Fixed for `failed`; see [agent-5](../actors/agent-5-replies-passed-on.md) |
| `thenRunAsync` on an ask added a receive | Left. By the contract each of the application's callbacks receives the reply |
| A step's sends before `pipeTo` are not before the piped reply | Left. A pipe is a relay, which orders nothing |
| A typed group router drops a message with no dead letter | Fixed as [connectors-9](../actors/connectors-1-unrecorded-hand-overs.md) |
| A task that passes through a `SubmissionPublisher` | Not fixed. Its buffer is a queue with no hook, and is now in the list of what is not seen |

## Cost

Starting a thread from code that has a past walks a few frames of the stack, and a thread has an entry in a weak table. Neither was timed. What a thread sends in its first second
is now its starter's, and no longer a root. No format changed.

## A send by an actor of no known class (the rest of agent-7)

Where `Props` name only `Actor`, a send that is made while they build the actor still has no record. It now declares a loss, where it was silent before.

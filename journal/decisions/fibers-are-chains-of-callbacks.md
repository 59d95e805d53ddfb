# A fiber is a chain of callbacks (effects)

**The problem.** The workers of cats-effect, ZIO and Kotlin's coroutines were roots. An actor that sent `Ack` and then launched `IO(dock ! Release)` gave 10 false reports and 10 silent misses in 20 verdicts, with no gap.

**The decision.** Each run of a fiber is a continuation. The run before sets it up, and it receives the completion of whoever woke it. So the engine needed no change, and a run that sends nothing leaves no record.
What one fiber leaves for another is an object that the library makes anyway: `IO.Pure`, a promise's `Done`, a message in an inbox. It gets the maker's past in an added field, and its getter is the read.

| Option | Why not |
|---|---|
| An unknown past for the workers' threads | A fiber also runs on dispatchers and on its caller's thread, and `unsafeRunSync` returns to a thread that is no worker |
| Hook the executors, as the JDK's pools are | A fiber's giver is then whoever woke it, and its own past is lost at each `sleep` or `join` |
| Follow `Ref` as well | It is a variable. A shared counter would order everything, and hide the races |
| Follow each element of a `Queue` | The taker is a loop, so each element would cause all that it ever does. Its past is unknown instead |

**What was hard.**

- A fiber of cats-effect can go on on another thread before its `run` has returned. So its past is saved before it is scheduled or suspended. If a release finds another way, the next run finds nothing saved, and has an unknown past. ZIO holds a flag for the whole run, and needs none of this.
- ZIO's `foreachPar` joins by a counter, and only the last part completes the promise. Each part notes its past as it counts, and the loop takes that in `inheritAll`.
- A fiber that is cancelled while it runs only finds a flag. The write of that field is hooked.
- We took a sequential `Dispatcher` to have a second queue. It runs effects in its worker, so there a task must keep the worker's past, and in a parallel one it must not.
- `join` and `cancel` look at the fiber when the effect is built. `join` returns an `IO.Pure`, so its read still comes when it is run. `cancel` of an ended fiber [is given one too](../bugs/order/cancel-ordered-too-early.md).
- A review found three more of cats-effect's own that lie in a `Ref`, and were followed only if the waiter came first: `memoize`, now followed, and `CountDownLatch` and `CyclicBarrier`, now unknown (effects-waiter-comes-late). `Semaphore` and `Mutex` stay unseen, as the JDK's locks are.

**Reactor.** `zip`, `when` and the end of a `flatMap` go on in the thread of the last source, so each source leaves its past in the operator. `Flux.zip` keeps one for each waiting element.

**Coroutines** are not followed: `join`, `await` and channels all have paths that never suspend. Each resumption has an unknown past beside its resumer's. Inside `runBlocking` the caller's step goes on, so its sends stay its own.

**Not done.** Reactor's other joins, an element that another thread drains from a `flatMap`, RxJava, Monix, cats-effect 2 and ZIO 1 [have an unknown past](joins-through-shared-state.md). The cost for each fiber was not timed. Each `IO.Pure` grows by a field.

**Tests.** `FiberScenes`, `ReactorScenes` and `CoroutineScenes` in `OrderIT`, and on each release in `agent/releases`; `lab/finds/run effects`.

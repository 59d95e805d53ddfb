# An executor with one thread orders its tasks (one-thread)

**The problem.** Each task of a pool started afresh. Two tasks on a single-thread executor, the usual way to serialise blocking work, were reported as a race in 20 flows of 20.

**The decision.** Each task follows the earlier ones. The link is a wait, so it is no cause. It goes by way of a strand of no actor's, which `through` does not pass: whose tasks meet on one executor is often an accident.

| Question | Answer | Why |
|---|---|---|
| Which executors? | A maximum of one; one core thread and an endless queue; `java.util.Timer` | Their documentation promises it. A fork-join pool of one may add a thread, and a scheduled pool of none can race to two |
| Whose? | The application's and the framework's | The JDK has one such pool for all time-outs of futures. It would have ordered every callback that follows a time-out |
| Callbacks too? | The application's, at any depth | `Future(work)(oneThread)` is the usual form in Scala. At first only the outermost counted, and a scheduled pool, which wraps each task in another, failed |
| Actors' steps on a pinned dispatcher? | No | The mailbox is no task of the application's |
| A task that sends nothing? | It passes its giver's past on | A write to a database is such a task |

**What a review found** (one-thread-more). A task that throws ends its worker with no call of `getTask`, so its end was not noted. A `Callable` inside the framework's function did not count as the application's code. And a pool that was made by reflection passed for the JDK's own.

**Cost.** Two more records for a task that sends, and about one for a task that does not. Other executors pay two reads of the pool's sizes, and each callback two tests for null. None of this was timed.

**Tests that changed.** `fixedAfresh`, `scheduledAfresh`, `afterExecute` and the programs of `RandomOrderIT` used a pool of one to show that a reused thread orders nothing. They now use a pool of two whose factory makes only one thread. `utilTimer` now claims order and no cause.

**Tests.** The scenes `oneThread-*` in `OrderIT`; `lab/finds/run one-thread`, which also runs `one-thread-through`.

# retry-5: a callback on Guava's `ListenableFutureTask` follows its set-up or the task, but not both

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 20 false reports of 20, which named an assumption, and 20 silent misses.

**Cause.** That class is a `FutureTask` with an `ExecutionList`, and only `AbstractFuture.addListener` is hooked.

**Fix.** An `ExecutionList` counts as a future: `add` sets a callback up, and `execute` completes it. That covers every library's future that uses this public class.
`JdkFutureAdapters` had the same mistake and one more: it does not read a future that is complete. Its list now takes that future's completion.

**Cost.** What a listener on an `AbstractFuture` costs.

**Test.** `guava-task` and `guava-adapter` in `OrderIT`, both seen failing; `lab/finds/run retry-5`.

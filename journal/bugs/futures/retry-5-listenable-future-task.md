# retry-5: a callback on Guava's `ListenableFutureTask` follows its set-up or the task, but not both

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 20 false reports of 20, which named an assumption, and 20 silent misses.

**Cause,** from reading. That class is a `FutureTask` with an `ExecutionList`, and only `AbstractFuture.addListener` is hooked.

It is open, and no fix has been tried. `lab/finds/run retry-5` shows it.

# retry-6: a callback on Guava's sequential executor loses its past if that executor is busy

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 10 false reports of 10, which named an assumption, and 10 silent misses.

**Cause.** The continuation lasts only for the executor's `execute`. This executor queues the listener, and runs it inside whichever task woke it.

**Fix.** The executor shows nobody its tasks, so each is wrapped, and runs as its own giver's. One that has no giver is a root.
Each comes after the one before, as Guava promises, and is not caused by it. Without that, two tasks of one busy spell would have lost the order that they had.
`ExecutionSequencer` puts off nested tasks in the same way, and they are wrapped too. Its first test passed with no fix: the order was right there, and only the cause was wrong.

**Cost.** One small object for each task, and one record for each that sends.

**Test.** `guava-sequentialExecutor` and `guava-sequencer` in `OrderIT`, both seen failing; `lab/finds/run retry-6`.

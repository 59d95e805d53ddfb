# retry-6: a callback on Guava's sequential executor loses its past if that executor is busy

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 10 false reports of 10, which named an assumption, and 10 silent misses.

**Cause,** from reading. The continuation lasts only for the executor's `execute`. This executor queues the listener, and runs it inside whichever task woke it.

It is open, and no fix has been tried. `lab/finds/run retry-6` shows it.

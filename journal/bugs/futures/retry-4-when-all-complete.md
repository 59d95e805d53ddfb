# retry-4: the combiner of Guava's `whenAllComplete` does not follow a future that was complete already

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 10 false reports of 10, which named an assumption, and 10 silent misses.

**Cause,** from reading. Guava 33.4.8 counts such a future at once, with neither a listener nor a `get`. `GuavaFutures.countPart` then notes only the caller's past.

It is open, and no fix has been tried. `lab/finds/run retry-4` shows it.

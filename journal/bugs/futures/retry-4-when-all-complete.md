# retry-4: the combiner of Guava's `whenAllComplete` does not follow a future that was complete already

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 10 false reports of 10, which named an assumption, and 10 silent misses.

**Cause.** Guava 33.4.8 counts such a future at once, with neither a listener nor a `get`. `GuavaFutures.countPart` then notes only the caller's past.

**Fix.** If the maker has counted a part itself, whoever counts the last one goes through the parts, and follows each one's completion.
A part of a class that the agent does not know, and that Guava does not read, gives an unknown past.
Looking at the parts when the future is made was rejected, unbuilt: one can be completed between the agent's look and Guava's.

**Cost.** One more pass over the parts, only where one was complete at the start. It was not measured.

**Test.** `guava-whenAllComplete` in `OrderIT`, seen failing; `lab/finds/run retry-4`.

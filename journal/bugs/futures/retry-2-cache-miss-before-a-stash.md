# retry-2: a message is received twice if its handler misses in a Guava cache and then stashes it

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** All 10 correct flows were reported, with no assumption. 0.6.0 passes, so the fix of outside-3 brought it.

**Cause,** from reading. A `LoadingCache` completes a private `SettableFuture` at each load. `GuavaFutures.complete` records that as a send, which settles the step.

It is open, and no fix has been tried. `lab/finds/run retry-2` shows it.

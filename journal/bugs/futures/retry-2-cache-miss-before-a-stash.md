# retry-2: a message is received twice if its handler misses in a Guava cache and then stashes it

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** All 10 correct flows were reported, with no assumption. 0.6.0 passes, so the fix of outside-3 brought it.

**Cause.** A `LoadingCache` completes a private `SettableFuture` at each load. `GuavaFutures.complete` records that as a send, which settles the step.

**Fix.** In a step that is unsettled, the hooks look at the stack. If Guava's `LocalCache` completes, reads or listens to the future, they record nothing: a cache is shared memory, and a hit orders nothing either.
A loader's own futures are recorded as before.

Two other ways were rejected, unbuilt. An unknown past for the load gives a gap to whoever waits for it, and that wait would settle the waiter's step.
A hook that marks the cache's one future misses those that a refresh derives, and blinds the node if another Guava lacks the method.

**Cost.** A short walk of the stack at each use of a Guava future in an unsettled step. A thread that waits for such a step's load does not follow that step, as in 0.6.0.

**Tests.** `OrderIT`: `guava-cacheMiss`, `guava-cacheRefresh` and `guava-cacheFailure`. Each found two receives without the fix.

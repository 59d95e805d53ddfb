# An affinity pool of one thread did not order its tasks (affinity-pool-of-one)

**Found by** a tester, as a lead. 20 of 20 correct flows were reported.

**Cause.** The framework's affinity pool is not built on the JDK's, and had no hook. For the same reason, with more threads, the tasks that roots gave stayed on one strand for each thread.

**Fix.** Its loop has a hook. Each task starts afresh, and follows the earlier ones if the pool was made with one thread.

**Tests.** `oneThread-affinity*` in `OrderIT`, which failed without the fix, and the find.

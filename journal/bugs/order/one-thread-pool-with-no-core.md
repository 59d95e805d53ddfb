# Some pools of one thread did not order their tasks (one-thread-pool-with-no-core)

**Found by** a tester. A pool with no core and an endless queue, and a fork-join pool with at most one thread, gave 30 false reports in 30 flows.

**Cause.** The test for one thread wanted a core of exactly one, and fork-join pools had no such test.

**Fix.** Both count now. A fork-join pool that only has a parallelism of one does not, nor does such a dispatcher: it adds a thread while a task blocks, and the next task then overtakes that one. So a report there is true.

**Tests.** `oneThread-noCore-*`, `oneThread-scheduledWithNoCore-*` and `oneThread-forkJoin-*` in `OrderIT`, and the find.

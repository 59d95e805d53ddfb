# A callback on Vert.x's event loop did not follow its result (vertx-callback-loses-its-result)

**Found by** a tester. `executeBlocking(work).onSuccess(next)` and `fromCompletionStage(ask, context)` gave 20 false reports in 20 flows. 0.8.0 has it too.

**Cause.** Vert.x hands the callback to Netty's loop in a task of its own, and [only the application's tasks were followed there](task-on-a-servers-pool.md).

**Fix.** Vert.x's tasks are followed too. Strangers that meet on one loop then have an unknown order, where they were ordered before.

**Test.** The find. No tester has tried to break this fix.

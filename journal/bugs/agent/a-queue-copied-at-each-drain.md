# Draining a pool's queue in batches took thousands of times as long (jvm-12)

**Found by** the test of the agent inside real JVMs.

**How it showed.** `drainTo(batch, 100)` on 100,000 jobs took 14 s of processor time, against 4 ms.

**Cause.** To learn what had left, `Discards` copied the whole queue before and after each call. So it did for `remove` of a task with an `equals`, such as a record.

**Fix.** The hook replaces the call's argument. `drainTo` gets a collection that notes each task as it passes it on, and `remove` an object whose `equals` remembers the task. Only the innermost methods are hooked, so no subclass sees a stand-in. `clear` and `removeIf` still copy, as they visit the whole queue themselves.
Reading the target after the call was ruled out: it need not be a list, or empty.

**Tests.** `OrderIT.aTaskThatIsTakenOutOfItsQueueLosesItsGiverAndNoOtherDoes` counts the copies: 24 before, and none now.

**Cost.** One small object for each such call.

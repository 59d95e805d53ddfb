# A scheduled task never ran on a pool with a priority queue (agent-10)

Found by the tester of the agent. `scheduleOnce(delay, job)(pool)` threw a `ClassCastException` inside the pool, and the job was lost.

**Cause.** The agent wrapped each timer's task, and the scheduler gave the wrapper to the application's executor.

**Fix.** A `Runnable` of the application's is wrapped only for a dispatcher, which shows its tasks to nobody. For any other executor the set-up lies in the scheduler's own
entry. The scheduler's call of `execute` runs as the timer's firing, so the task is then given as any other is. The framework's own tasks, such as those of a scheduled
message, a block or a repeating timer, are still wrapped: the application never had them.

**Test.** `priorityPool` in `OrderIT`, whose job never ran before.

**Cost.** Each of the scheduler's entries has one more field. A chain shows such a task as `(task)`, and not `(timer)`. If the executor is built on none of the JDK's pools and
runs the task on a thread of its own, the order is no longer seen, just as when the task is given to it directly. A wrapper that copied the task's interfaces would have
kept that, but a cast to the task's class, or `remove(task)`, would still have failed.

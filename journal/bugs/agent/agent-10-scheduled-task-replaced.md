# A scheduled task never ran on a pool with a priority queue (agent-10)

Found by the examination of the agent. `scheduleOnce(delay, job)(pool)` threw a `ClassCastException` inside the pool, and the job was lost.

**Cause.** The agent wrapped each timer's task, and the scheduler gave the wrapper to the application's executor.

**Fix.** A `Runnable` of the application's is wrapped only for a dispatcher, which shows its tasks to nobody. For any other executor the set-up lies in the scheduler's own
entry. The scheduler's call of `execute` runs as the timer's firing, so the task is then given as any other is. The framework's own tasks, such as those of a scheduled
message, a block or a repeating timer, are still wrapped: the application never had them.

**Test.** `priorityPool` in `OrderIT`, whose job never ran before.

**Cost.** Each of the scheduler's entries has one more field. A chain shows such a task as `(task)`, and not `(timer)`. 
No format changed.

## The regression, and a second leak of order (hooks-2, hooks-1)

Found by the examination of these fixes. The first fix gave every executor the bare task. On an event loop with a queue and a thread of its own, the firing then became a root, and correct code was reported. That had been
written down as a cost, but a false report is none.

A lambda or an anonymous `Runnable` cannot be cast to anything, so it is wrapped again for an executor that is none of the JDK's pools (`eventLoop`). A task of a named class stays bare, and if the agent
does not see the executor take it, that is a loss. No test covers that loss. A wrapper that copied the task's interfaces was rejected: a cast to the task's class would still have failed.

Timers with no past that ran on the scheduler's own thread were in one order, which hid their races (hooks-1). Each firing now starts afresh (`timersWithNoPast`).

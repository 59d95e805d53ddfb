# A task that a rejection handler queued was a root

**Found by** the examination of the edges, edge-8. With a handler that calls `getQueue().put(task)`, a full pool gave 20 false reports of 20.

**Cause.** The agent forgot a task's giver when the pool refused it, and took any task with no known giver for a root.

**Fix.** `Backlog` keeps a refused giver, and uses it only for a run that no accepted giver explains. So a handler may queue the task or drop it.
It also counts the givers that have no past. A run that nobody explains, or that several refused givers could, has an unknown past.

**Rejected.** Looking in the queue after the handler returns races with the worker. Hooks on the JDK's queues would cost every user of a queue.

**Tests.** `OrderIT`'s `queuedByHandler`, seen failing, `droppedByHandler` and `aTaskThatReachesAPoolUnseenIsNoRoot`.

**Cost.** A task from a thread with no past is now [counted](../agent/wary-7-long-queue.md) as it is given and run. That was not timed.

**Left.** The sends of a task with an unknown giver are no actor's, so a rule on the giver's kind does not match them.

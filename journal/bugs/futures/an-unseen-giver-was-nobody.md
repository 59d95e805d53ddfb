# A task with an unknown giver counted as surely no actor's (admitted-12)

**Found by** the test of the limits that the manual admitted.

**How it showed.** `getQueue().put(task)`, or handing on what `shutdownNow` returned, gave 20 false reports of 20 and no gap.

**Cause.** The task's past was unknown, but its sender was a plain thread.

**Fix.** Its strand belongs to a stand-in that may act for every kind that the rules name, as a long task's thread may for its giver. The monitors needed no change.

**Tests.** `OrderIT.aTaskThatReachesAPoolUnseenIsNoRoot`.

**Cost.** A rule that names the sender of such a task's message has a gap for that key.

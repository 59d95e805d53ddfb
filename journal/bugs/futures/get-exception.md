# Reading a fork-join task's failure with `getException` was no wait

**Found by** the random programs, once they took their ways to give a task and to wait from reflection (`PublicWays`).

**How it showed.** In seed 515, what a strand sent after `getException` did not come after the task.

**Cause.** The method had no hook.

**Fix.** It is a read, as `join` is. The cost is that of the other reads.

**Test.** `RandomOrderIT`, seen failing.

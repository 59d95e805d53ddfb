# close-1: a task that was put in a pool's queue passed for a root

**Found by** the examination of [wary-7's fix](../agent/wary-7-long-queue.md), which caused it.

**How it showed.** A main thread cancelled ten tasks. Callbacks later put theirs straight in the pool's queue: 20 false reports of 20.

**Cause.** The waiting tasks of givers with no past were counted by class. Any task of that class could take the count, and a task that was cancelled or discarded stayed counted for good.

**Fix.** `RootTasks` keeps each such task's identity hash, so another task has an unknown past, whatever became of the first. `IntBag` holds the hashes in sorted runs, at four bytes each.
A cancelled task's hash goes when the pool reaches it. Once there are 65,536 more hashes than the queue has tasks, the oldest go.

| Not chosen | Why |
|---|---|
| Take a cancelled task off the count, and clear it when the pool is idle | A task could still take the count of one that waits. And a pool looks idle while a task is on its way in |
| A weak reference for each task, or a hash table | They take more than the five bytes a task that `HeapIT` allows |
| Hook the JDK's queues | Every user of a queue would pay, and an application's own queue would stay unseen |

**Tests.** `OrderIT`'s `aTaskThatReachesAPoolUnseenIsNoRoot`, seen failing, `IntBagTest`, and `lab/finds/run close-1`, whose triggers are now under a gap.

**Cost.** Four bytes for each such task that waits, and a lock of the pool's own as it is given and run. That was not timed.
If over 65,536 later tasks are discarded while one waits, its past is unknown.

**Left.** A task that was discarded from the queue kept its hash, until [close-1b](close-1b-discarded-tasks.md).
A task that is put straight in passed for a root if its hash equalled a kept one, until [close-1c](close-1c-a-task-with-a-roots-hash.md).

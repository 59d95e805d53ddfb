# wary-7: a long queue of tasks ran the application out of memory

**Found by** the examination of the agent's fixes, before the release. The fix of edge-8 caused it.

**How it showed.** A main thread queued a million tasks on a fixed pool, in a heap of 256 MB. Each took 340 bytes, against 47 with no agent.

**Cause.** To tell a root's task from one that reached the queue unseen, each was noted in a table, with a map for its pools.

**Fix.** `RootTasks` only counts them, by pool and class. The map is gone too. If a task was refused to a giver with a past while a root's task of its class waits, its past is unknown.

**Tests.** `HeapIT`'s `longQueue`, seen failing, and `lab/finds/run wary-7`, where a waiting task takes 47 bytes.

**A gap that this brought (close-2).** A pool that refused a handler's future took a root's count for it, so the root's tasks had an unknown past. A future keeps its own giver, and its refusal now changes no count.
`lab/finds/run close-2` failed before, and CI repeats it.

The count by class brought a false report, [close-1](../futures/close-1-a-task-passed-for-a-root.md), so a hash of each task has taken its place.

# close-1c: a task with the identity hash of a root's task passed for a root

**Found by** the review of [close-1's fix](close-1-a-task-passed-for-a-root.md), which kept only hashes.

**How it showed.** Under `-XX:hashCode=2` all objects have one hash. A task that a step put straight in a pool's queue then ran as a root.

**Cause.** A hash stood for an identity. `QueuedRuns` made the same mistake with pools.

**Fix.** Both compare the objects. `IdentityBag` is a tree whose leaves are exact arrays of up to 256 references, so it stays within `HeapIT`'s five bytes a task.
We had taken an exact table to be too large, because we thought only of hash tables and weak references.

A strong reference is harmless only while the queue has one too. So it is used only beyond the first few hundred tasks, and only if the queue is one of the JDK's and serves one pool, since every removal then has a hook.
All other tasks are held weakly. A run that may be a refused one now takes the root's entry too, or each task that a root retried would stay alive.

| Other option, not built | Why not |
|---|---|
| Hook the queues' insertions, and take a task with no note for a root | It needs no memory, but a queue that was filled before its pool was made, or a missing hook, would give false roots |
| Sorted runs of references | A task that is not there costs a search of every run, with a cache miss at each step |

**Cost.** Giving a task no longer takes a lock, which was a part of turns-5b. A change copies one leaf, of up to 1 KB. In a queue class of the application's own, a waiting task takes about 36 bytes in place of 4. Neither was timed.

**Tests.** `OrderIT.norIsOneWithTheHashOfARootsTask`, which was expected to fail, `IdentityBagTest`, and `HeapIT`'s `longQueue` and `clearedUnseen`.

# close-1b: a task that was taken out of a pool's queue kept its giver

**How it showed.** A main thread gave a pool ten tasks and cleared its queue. Callbacks put the same objects straight in, and each ran as a root, which was falsely reported.

**Cause.** The giver is kept by the task's identity, and the queue changed behind the pool's back. [close-1](close-1-a-task-passed-for-a-root.md) left this open as a matter of roots.
It was wider. If an actor had given the discarded task, the next run was linked to that actor, even if another had properly given it again. `DiscardOldestPolicy` is enough for that.

| Option | Result |
|---|---|
| Compare the number of givers with the queue's size | A removal and a `put` cancel out, and a task on its way in looks like one that was removed |
| Hook the queues' insertions | The giver of a bare `put` would then be known, but every producer pays, and removals would still have to be seen |
| At any removal, make all of that pool's waiting runs unknown | `purge` and `DiscardOldestPolicy` would turn decided runs into gaps, just when the queue is long |
| Hook only the removals that a worker never uses | An application can call `take` too |
| **Hook every removal, and forget only the task that left** | Chosen |

A removal of several compares the queue before and after, which is as slow as the removal itself, but for a short `drainTo`. If one object waits for several givers, the rest of its runs are unknown.
So is the run of a future that was taken out, since it holds its giver itself.

**Cost.** Every `take` or `poll` of the JDK's blocking queues tests whether it got a `Runnable`. A pool's worker also reads a thread-local three times a task. It was not timed. Fork-join dispatchers pay nothing.

**Left.** A queue class that extends none of the JDK's is the application's own, and outside the contract.

**Tests.** `OrderIT` takes a task out of five queues in nine ways, with four stories each. Eight ways were run before the fix, and all 160 had a wrong past. The other waiting tasks keep theirs. Also `lab/finds/run close-1b`.

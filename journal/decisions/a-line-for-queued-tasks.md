# A root's queued tasks wait in a line

**The problem.** The agent [keeps each task](../bugs/futures/close-1c-a-task-with-a-roots-hash.md) that a giver with no past has queued, to tell it from one that reached the queue unseen.
That added 880 ns and 2 kB to a task of a long queue, against a target of 100 ns. Three fifths of the agent's samples were in the tree of `IdentityBag`, which hashed each task and copied a leaf at both ends.
A tenth more went to a table of tasks with a past, in which each run made an entry, a weak key and three closures, and removed them again.

**The decision.** Tasks mostly leave in the order in which they came. So the bag now has a line of chunks in front of its tree. Adding is one compare-and-set on a chunk, and removing the first is one on the front.
A search that has to pass entries moves them to the tree, each once. So a priority queue, or a pool whose other givers have a past, costs about what it did, and nothing is quadratic.
The front and the tree change in one step, so an entry is never in both or in neither. A waiting task still takes four bytes, and no lock is taken.

A `FutureTask` needs neither: it holds the pool until it leaves the queue. If an application's own queue drops it unseen, and the application keeps it, it keeps that pool alive.
`QUEUED_TASK` times futures, and `QUEUED_RUNNABLE` the line.

| Option | Why not |
|---|---|
| Only a mark in the task | Only futures have room. `execute` with a lambda would stay as slow |
| A mark in the queue's node | Only one of the six queues has such nodes, and all its users would pay |
| A line whose entries are taken out by a compare-and-set each | While one moves to the tree it is in both, so two runs could take it, and one pass for a root's |

## What each change gave

`QUEUED_TASK`, on two crowded cores; one or two JVMs each, beside the row before. Two JVMs of one build differ by 10%.

| After | ns a task | Bytes |
|---|---|---|
| No agent | 154, 179 | 60 |
| Nothing | 1,458 (0.8.0: 1,483) | 2,113 |
| The line, and no entry in the table for a root's run | 506 | 105 |
| `IdentityTable` keeps 64 entries at hand; an executor's past is stored only if it has changed | 441 to 522 | 105 |
| A wrapper is known by its class word, with no test for an interface | 476, 477 | 105 |
| A task that has left no past ends with no look at its frame | 418 to 455, beside 441 to 473 | 105 |
| A future holds its first pool itself, in four bytes that were padding | 371 to 414, beside 425 to 440 | 76 |

In a priority queue, whose tasks all pass through the line to the tree, a task took 1,560 to 2,038 ns, beside 1,514 to 1,732 before and 392 with no agent. So it may be a tenth slower.
Leaves of 64 in place of 256 gained nothing there.

**Tests.** `IdentityBagTest` has two givers and two takers with searches in vain, and checks that what has left is not kept alive. `IdentityTableTest` compares the table with a map, and `RootTasksTest` futures and other tasks in two pools with a count.
`HeapIT`'s `longQueue` and `clearedUnseen` are unchanged.

The three catch 10 of 11 faults that we put in on purpose, one of them by never ending. The eleventh was none: a search that found the line empty looked at the front again, which can change nothing, and that look is gone.
`lab/finds/run close-1 close-1b close-2 wary-7 admitted-12` pass. Five cases of `OrderIT` fail if a run that skips the table of pasts is always taken for a root's. No fault was put in the quick end of a task that left no past.

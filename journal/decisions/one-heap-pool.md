# One pool accounts for the heap

## The problem

Twenty-two uses of the heap each had a limit of their own, and no class knew the total (heap-sum). As parts of the free heap:

| Uses | Limits together |
|---|---|
| Keys, and the indexes of the log, the archive and recent writes | 0.6 |
| Searches, chains, answers, cells that wait, late checking, and nine queues | 1.4 |
| Linking one slice, and restoring one partition | 0.6 |
| Slices that are kept decoded or indexed | 0.44 |

That is three heaps. A skip used to empty several of them every few seconds. With [a queue](a-queue-in-place-of-skips.md) they stay full for as long as the backlog lasts.

## The options

None but the last was built, so these are arguments and not measurements.

| Option | Why not |
|---|---|
| Scale all limits to a third | Every documented limit shrinks, also where nothing else is full |
| Lower the limits when the collector says that the heap is full | The old generation holds garbage too. What is live is known only after a cycle, seconds later |
| Each use reserves its next growth ahead | Twenty idle reservations take the whole pool, and the uses that need room find none |
| Large work waits until the others have shrunk | It needs a rule for work that never fits, and checking stands still meanwhile |
| **Four kinds of use, of which only urgent work ever waits** | |

## The design

`HeapPool`'s header has the rules. Firm uses cannot shrink without a loss, so they are never refused. Three tenths are kept for the largest piece of urgent work.
Elastic uses share what the firm ones leave of the other six tenths, and the last tenth is their assured minimum. The cache of slices borrows whatever is not held, up to 85%.
So with little else held, each use has the limit that it had before.

A use reports what it holds when it asks for room: once for a turn, a slice or a message. No record passes through the pool.

## What it does not promise

- The sizes are estimates, such as 48 bytes a key and five times a slice's cells for linking it. `heapHeldBytes` shows the account, to be held against the real heap.
- A use learns of less room only when it next asks, and what a queue holds already stays until it is taken. The cache's last 15% are for that moment.
- One piece of urgent work is admitted whatever its size, if no other is under way. So is one chain of checkpoints, or its partition would never be judged.
- Stories and the one answer that the archive makes at a time are outside the pool. So were [the frames that wait for a slow peer](../bugs/overload/frames-outside-the-pool.md).

## Harmless work that looks deadly

A monitor warns the others of work that takes 30% of the heap, and two warnings give it up. A very large slice may rightly take that much, so two kills in it cost a gap (blame-heavy).
Up to the kills such a run was the same as a deadly one. Now it differs: the linker has reserved that heap, and only work that takes more than the reservation is warned of.
A key's budgets stay under the threshold anyway. A story reserves nothing, so the flaw remains for stories, where it costs an hour's refusal and no verdict.
`LookoutTest.norDuringALargeOne` is expected to fail. One run of `blame-3` with kills in place of its signals did not show the flaw: no two monitors warned of its story.

## Tests

`MemoryPlanTest.allBudgetsCanBeFullAtOnce` added up the fixed limits, which no pool can pass. It now lets every use take all that it is offered, in random orders and on three sizes of heap, and holds the sum against the same bound.
`ManySearchesTest.theirRoomShrinksWhileOtherUsesFillTheHeap` shows an engine obeying the pool. In `DeadlyInputTest` the harmless work has now reserved the half of the heap that it takes, and the deadly work a quarter.

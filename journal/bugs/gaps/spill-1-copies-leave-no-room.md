# spill-1: copies for late checking left no room for any late pass

**Found by** the examination of the [fix of K10b](K10-late-checking.md), spill-1. That fix caused it.

**How it showed.** With `--state-size` nearly full, none of 40 late violations was reported. Before that fix, 19 were.

**Cause.** Copies could take all the state's memory but the eighth that is kept for the present. A late pass needs room beyond that eighth, and no copy gave way.

**First fix.** If no late pass runs and none can start, the latest copies are dropped until one can. Each pass that ends frees room for the next.

**Tests.** `LateWithLittleRoomTest.copiesThatFillTheRoomHoldNoLatePassUp`, seen failing, and `lab/finds/run spill-1`.

**Cost.** The partitions whose copies were dropped are not checked late.

## What that left

The script failed in five of five runs on crowded cores, and in one of one on 0.6.0. The audit of 0.6.0 had not run it.

The first guess was that no turn had time to spare. A trace showed otherwise: each did, and the traced partition's copy was whole, on the heap.
The open matches themselves had left 4.6% of the state's memory free. A late pass starts only beyond an eighth, and no copy lay in that memory to give way.

| Option | |
|---|---|
| Let one pass start down to the thirty-second at which it is stopped | It would have fitted here, with 0.5 MB left. But with no distance between the two marks a pass can start and stop for ever, and a fuller state still has no room. Not built |
| Have the present forget old matches until one pass fits | It trades triggers that are checked today for late ones. Not built |
| Give the pass its rows on the heap | Chosen |

## The second fix

A late pass that finds no room in the state's memory runs on the heap. When it takes the first pass's place, its rows move into the room that this frees. If they do not fit, it forgets its older half, as the first pass would have with those records.
No copy is dropped for a late pass any more, so the first fix and its cost are gone.

**Cost.** Such passes take about 4% of the heap together, or one partition's state if that is more.

**What no fix can have.** A copy that fits neither its part of the heap nor `--state-size` cannot be kept within those limits.

**Test.** `LateWithLittleRoomTest.aStateThatLeavesNoRoomIsCheckedLateOnTheHeap`.

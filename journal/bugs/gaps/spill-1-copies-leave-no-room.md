# spill-1: copies for late checking left no room for any late pass

**Found by** the examination of the [fix of K10b](K10-late-checking.md), spill-1. That fix caused it.

**How it showed.** With `--state-size` nearly full, none of 40 late violations was reported. Before that fix, 19 were.

**Cause.** Copies could take all the state's memory but the eighth that is kept for the present. A late pass needs room beyond that eighth, and no copy gave way.

**Fix.** If no late pass runs and none can start, the latest copies are dropped until one can. Each pass that ends frees room for the next.

**Tests.** `LateWithLittleRoomTest.copiesMakeRoomForALatePass`, seen failing, and `lab/finds/run spill-1`.

**Cost.** The partitions whose copies were dropped are not checked late.

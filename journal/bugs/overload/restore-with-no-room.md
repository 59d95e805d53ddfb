# Triggers that a restore had no room for stayed open in the counts

**Found by** reading the code, and shown in the engine.

**How it showed.** A checkpoint with 2,500 open matches was restored into too little memory. All lay under a gap, but only 663 were ever counted as unchecked.

**Cause.** A row that did not fit was dropped unread.

**Fix.** The restore notes each such row's uses, and forgets them again if a later checkpoint of the chain replaces or removes the row. What is left at the end is counted as any forgotten trigger is.

**Test.** `RoomTest.triggersThatARestoreHasNoRoomForAreCountedAsUnchecked`, seen failing.

**Cost.** Heap for each such row, while the restore lasts.

# A loss reached the `persists` of the next 30 s

**Found by** a tester.

**How it showed.** After a killed agent's process, 105 of 121 later triggers of a forward rule on a `persists` were unchecked. A twin rule on a send had none.

**Cause.** A write whose confirmation was lost stays open for 30 s. Every `persists` was given the age of the oldest open write, and so reached back into the loss.

**Fix.** A `persists` that has been seen goes by the times of the confirmed writes alone, once its own confirmation must have been taken. A window of steps, or one under a second, can close before that, and keeps the wider doubt.

**Test.** `EarlyReadTest.aWriteWhoseConfirmationWasLostLeavesLaterWritesChecked`, and the find of this name.

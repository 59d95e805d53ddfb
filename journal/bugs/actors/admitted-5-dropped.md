# `dead letter` misses what is published as `Dropped` (admitted-5)

**Found by** the audit of the limits that the manual admits.

**How it showed.** 30 of 30 messages that were too large, or met a full stash, broke a `never dead letter` rule in silence. The program's own listener got them all.

**Cause.** Only a group router's `Dropped` was taken. The others go straight to the event stream, past the reference for dead letters.

**Fix.** Any `Dropped` that is published is a dead letter. Two ways would then count twice, so they are marked: a group router's notice, which another actor publishes, and Artery's full queue, which also tells dead letters.

**Cost.** One look-up of a class for each publication. A message that is too large has no stamp at hand, so its dead letter has an unknown past.

**Test.** `SideDoorsIT.aDroppedMessageIsOneDeadLetter`; `lab/finds/run admitted-5`. Artery's full queue was only read.

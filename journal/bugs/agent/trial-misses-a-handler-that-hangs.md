# A trial missed a receive whose handler hangs

**Found by** a tester of 0.8.0.

**How it showed.** With only a `show` installed, five workers with a stash hung in their handlers. A trial had no trigger for those, and called five correct flows violated.

**Cause.** Such an actor's step was written before its handler only if a rule named or counted it. Otherwise it was written at its first send or its end, which never came.

**Fix.** If a field of the message is recorded, the step is written first, as tentative, unless a typed actor awaits its journal. So such a step has its true time too.

We first did so for every message. A handler that still runs at a clean exit then stays undecided, where `ExitIT` demands its step, and those who try no rules would pay for it.

That left messages with no shown field, and starts. [They are written first too now](trial-misses-a-hung-handler-with-no-key.md).

**Test.** `OpeningTest.withAShowTheStepOfAnActorWithAStashIsWrittenBeforeItsHandlerCanHang`, and the find of this name.

**Cost.** With a shown field, a message that is stashed leaves one blank record, and one that is handled takes the short path. Neither was measured.

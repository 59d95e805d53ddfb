# A message that was about to be stashed at the exit was reported as handled (admitted-19)

**Found by** the test of the limits that the manual admitted.

**How it showed.** 10 correct gates of 10 were reported.

**Cause.** A clean exit confirmed every tentative step. The first guess was `DeferredRecord`, but a step that a rule names is never deferred: `Undecided.concludeFrom` confirmed it.

**Fix.** Such a step stays tentative, as after a kill. One that was stashed is still withdrawn.

**Tests.** `HoldTest.aCleanExitWithdrawsAStashedStepAndLeavesARunningOneTentative`, which used to demand the confirmation.

**Cost.** A verdict on a handler that could stash, has not sent, and still runs at the exit is a gap for its key.

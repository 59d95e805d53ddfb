# A node that joined in skipped time got a gap back to the rule's installation

K4 came from the audit, and the tester of overload found this cause. Only a node's first batch says how long it ran unheard. If that batch was put aside, the gap had to assume the worst,
and so covered weeks that `checkedThrough` had long passed.

A hello now says how long its run has gone unrecorded, and the roster keeps that as `begunAt`. The gap starts there, less 1.2 s for the hello's way. The agent's protocol is 3.

A node that joined anew after a restore had the same fault: it declared its whole run as lost. A welcome now says where the recovery's own gap ends, and the loss starts there.

`SingleFaultsTest.aNodeThatJoinsInSkippedTimeHasNoGapFromBeforeItsRun` and `RestoreTest` show the two.

## What is left

- A JVM that did run unheard gets its gap when it is heard, however late that is. No monitor could know sooner. So does one that returns after `nodes gone`, for its whole run.
- A gap can still wait in its monitor's outbox while the leader's gap moves `checkedThrough` on, which the tester saw for up to 8 s. The leader's gap covers the same violations, so none is missed.
- The script passed once after the fix, and failed in a later run: 47 gaps began up to 22 s too far back, among them those of nodes that joined in skipped time, which were stored 40 s late.
  So K4 is open, and so is the audit's scenario `restored`, which breaks the same check under overload.

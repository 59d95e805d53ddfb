# sibling-restart-is-not-caused: a failure did not cause the restart of a sibling

**Found by** a tester.

**How it showed.** Under `AllForOneStrategy`, what a sibling sent from `postRestart` was reported under `must be caused by` in 10 of 10 flows.

**Cause.** A restart belonged to the step that its actor had reached, which is right only for the actor that has failed.

**Fix.** Any other actor's restart is also caused by its parent's decision.

**Tests.** `FailureOrderIT`, and `lab/finds/run sibling-restart-is-not-caused`.

**Cost.** None that a message pays.

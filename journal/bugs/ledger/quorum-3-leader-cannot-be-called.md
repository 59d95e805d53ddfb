# A leader that could not be called stopped the cluster

Found as quorum-3 by an examination of the cluster's fixes.

**How it showed.** Only the calls to the leader's ledger port were blocked. It led for ever, and the other four refused all reads and stored no report.

**Cause.** The leader calls its followers, so its own entries committed and Raft saw no fault. But the others forward their writes by calling it.

**Fix.** The leader asks the voters whether their writes are waiting, and hands the lead on (`Callers`). [quorum-4](quorum-4-one-follower-can-call.md) has the present rule.

**Test.** `MajorityTest.aLeaderThatCannotBeCalledGivesUpTheLead`.

A second fix was written at the same time, in the monitor: resign when every peer's heartbeat says that it cannot work. It was smaller, but it infers the cause, and only the
simulation's model of the ledger tested it. We kept the one in the ledger, which asks the voters and has a test on real Raft.

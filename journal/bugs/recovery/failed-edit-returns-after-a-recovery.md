# An edit that was never committed undid an acknowledged one

**Found by** a tester of the operator's tools, on 0.8.0.

**How it showed.** The power failed during `rules apply`. The operator recovered from three disks and applied the earlier file again. When the old leader returned, its failed edit was installed.

**Cause.** There were two. The merge applied the log's tail, committed or not. And to apply the installed text again left no trace, so the merge saw no later word.

**Fix.** The copy notes how far its `applied` mark proves the tail committed, and a later edit only [waits for a person](../../decisions/what-a-merge-brings-back.md). `SetApplies` has the time of every apply, with or without a new version.

**Tests.** `RandomRecoveryTest`, and `lab/finds/run failed-edit-returns-after-a-recovery`. **Cost.** One small row for each set.

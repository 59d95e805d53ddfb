# admitted-21: after a restore, correct flows from a newer service were reported

It is also what was left of [operator-1](operator-1-restore.md).

**Found by** the test of the stated limits.

**How it showed.** A service joined after the backup, and its agent was paused through the restore. Only HTTP joined it to the others. 111 correct flows were reported, with no assumption.

**Cause.** The backup's list of nodes was taken for complete. No listed node was silent, so a request with no known sender came from outside.

**Fix.** A recovery that may have lost entries leaves that list in doubt until the operator runs `nodes all-back`. The engine takes that time as it takes an outage: some JVM may run unheard, and may have written or read any crossing.
Flows with no crossing are decided as before.

| Not chosen | Why |
|---|---|
| Ending the doubt after a set time, or once the backup's nodes are back | Neither says anything of a JVM that is paused or cut off |
| A further assumption in the report | The contract allows only two |
| A silent node that stands for the unknown ones | A node that never sent a batch counts for every verdict, also those that no crossing touches |

**Cost.** A restore has one more step. Until then, violations behind any request with no known sender, and missing events after any write, are gaps. The audit's `restored` takes that step.

**What is left.** Such a JVM's own triggers, and races with it, get their gap only when it joins or its spool is found, like those of any JVM that has yet to reach a monitor.

**Tests.** `UnheardTimeTest.afterEachSuchRecoveryAJvmMayRunUnlistedUntilTheOperatorSaysThatAllAreBack`, `RestoreTest`, and `lab/finds/run admitted-21`. `CrossingsTest` has the engine's side.

# An unrelated JVM's death delayed every rule by 8 s (A8; partly open)

**Found by** the audit's `unrelated-killed`.

**How it showed.** A JVM with no remoting was killed, and all rules got the overdue gap.

**Cause.** A slice waits 8.4 s for every live node, whatever it could decide.

**Fix.** The wait ends at 5 s for a node that has no ties and no connection. [The decision](../../decisions/waiting-for-an-unrelated-jvm.md) has the options, the cost and what is still open.

**Test.** `unrelated-death-delays-all`, and `LateNodesTest.anUnrelatedJvmsDeathPutsNoRuleUnderTheOverdueGap`. `norDoesTheLossOfItsMachineDelayAnyRule` is expected to fail.

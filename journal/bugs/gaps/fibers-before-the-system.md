# Fibers that run before the actor system give a gap (fibers-before-the-system)

**Found by** a tester. **It is open.** If ZIO's fibers run for 0.3 s before the system is made, the node starts with the gap "it ran before it reached a monitor". 0.8.0 has none, and 59572c8e0 has it.

**Cause.** Not traced. Our guess is that a scope's end now has a wait to record before the rules have come, which [is a loss](../tests/checks-that-only-the-matrix-runs.md). No fix was tried.

**Test.** The find, which is marked open.

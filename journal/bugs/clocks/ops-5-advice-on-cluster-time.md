# ops-5: `status` advised a restart that no longer reset cluster time

**Found by** the examination of the operator's tools, ops-5.

**How it showed.** Cluster time was an hour behind, as after a suspend, and a JVM ran. `status` said to restart all monitors. After that the time and the advice were the same.

**Cause.** The [fix of K16](K16-stepped-clocks.md) keeps the time through a restart while nodes run, since their agents go on counting. The advice and the alert's page were not changed with it.

**Fix.** Both now say that no monitored JVM may have run for 15 s. Resetting the time under running agents would bring K16 back.

**Test.** `lab/finds/run ops-5` does what the warning says, and demands that it ends. Its first form looked for the old wording, and so could not fail after the fix.
It fails on the commit before 3ddb969c. It passes on 0.3.0, which kept no time through a restart, so that its advice was right.

**Cost.** None.

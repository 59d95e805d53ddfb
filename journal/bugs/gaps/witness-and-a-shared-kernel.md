# One node's taint made the witness end the JVMs of another with the same kernel

**Found by** a reading of the deployment's tools.

**How it showed.** With two Kubernetes nodes of one boot id, as containers are, `out-of-service` on one declared a silent JVM of either gone.

**Cause.** A JVM knows only its boot id, and a taint ended that boot.

**Fix.** A boot has ended only while no node that is not shut down has it.

**Cost.** Such a JVM stays silent, under its gap, until its container's end is shown or `nodes gone` is run.

**Test.** `WitnessTest.aTaintEndsNothingWhileAnotherNodeHasTheSameKernel`, seen failing.

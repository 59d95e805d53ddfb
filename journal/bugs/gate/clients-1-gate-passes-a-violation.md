# clients-1: `gate` passed a run that broke a rule

**Found by** the examination of the clients, clients-1.

**How it showed.** A test script ended its server with `kill $!` and did not wait. The server drained for 3 s and broke the rule as it did so.
`gate` printed `PASSED` in 3 of 3 runs.

**Cause.** The gate waited until no node was live, but asked `checkedThrough` to pass only the moment at which the command had ended. A node is
`exited` as soon as its goodbye is stored, before its last slices are judged.

**Fix.** `GateWait` asks `checkedThrough` to pass the first moment at which no JVM was seen to run, and starts again if the roster changes.

The same mistake had a second form, which we found by reading. A short JVM's agent's process can still be connecting when the command ends, and the
monitor then knows nothing of it. `GatedJvms` puts a random mark into the command's environment, and the gate waits while any agent's process has it.

Waiting for each node's own end time would not do: the roster has no entry for a node that has not connected.
A JVM that has no actor system yet is [late-1](late-1-gate-ends-first.md).

**Cost.** None that we measured. The gate ends later by as long as its JVMs take to exit.

**Tests.** `StatusTest.theGateChecksWhatAJvmDidAfterTheCommandEnded`, and `lab/finds/run clients-1` in CI, which fails on f7636bf9.

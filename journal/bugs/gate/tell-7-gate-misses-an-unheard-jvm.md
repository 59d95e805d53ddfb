# tell-7: `gate` passed though one of its JVMs never reached the monitor

**Found by** the examination of the clients.

**How it showed.** A script ran two JVMs, the second with no network, as a sandboxed test has. That one broke the rule, and the gate passed.

**Cause.** The gate knew its JVMs only from the monitor, and asked only that some node had connected.

**Fix.** The gate names a file in a system property. Each agent adds a byte to it at its first actor system, and the gate fails if the monitor knows fewer nodes.

**A wrong guess.** A spool folder looked like a ready witness. But a spool file is made only once a monitor has given the node its id.

**Limit.** A JVM that can neither reach the monitor nor write that file leaves no trace but a line on its standard error. The manual says so.

**Cost.** One small write in each JVM under `gate`, and none elsewhere.

**Tests.** `GateIT.failsOnAJvmThatNeverReachesTheMonitor`, and `lab/finds/run tell-7`, which failed before.

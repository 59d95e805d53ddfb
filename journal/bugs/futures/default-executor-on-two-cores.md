# With two cores, a task of the default executor was a root

**Found by** the examination of the edges, edge-9. On JDK 17 with two CPUs, `delayedExecutor(...).execute` and `defaultExecutor().execute` gave 40 false reports of 40.

**Cause.** There, the JDK starts a thread for each such task, and the agent took that thread for a library's own.

**Fix.** That executor has a hook, which wraps the task. It shows its tasks to nobody. JDK 25 has no such executor.

**Tests.** `OrderIT` now runs with two CPUs. Its `defaultExecutor` and `delayedExecutor` were seen failing.

# `gate` passed before a background job had started its actor system (late-1)

**Found by** the examination of the clients, as a lead.

**How it showed.** A test script left a JVM that made its actor system 15 s later, and broke the rule. `gate` had passed by then.
So it did for a shell that started the JVM later.

**Cause.** The gate waited only for nodes and for agents' processes, which exist once there is an actor system. The second of these had never worked:
it looked for the class's name in the source, and the agent's jar renames its package.

**Fix.** The gate waits, for up to `--wait`, for every process that has its mark. One that is still left and has the framework's jar open fails the run.

| Option | Why not |
|---|---|
| Fail on any process that is left | A build tool's daemon, or a database that the tests started, would fail every run |
| Wait only for those that have the framework | A shell, a build tool or a launcher of nested jars gets it later |

A process that has neither the framework nor an actor system by the end of the wait has done nothing that a rule could see. The gate names it in a warning.

**Tests.** Two in `GateIT`, seen failing, and `lab/finds/run late-1`, where 3 of 3 gates passed before the fix.

**Cost.** A command that leaves a daemon takes `--wait` longer.

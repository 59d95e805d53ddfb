# `gate` misjudges which JVMs have the agent (census-1, census-1b)

**Found by** the test of the fix of tell-7b.

**How it showed.** A script moved `JAVA_TOOL_OPTIONS` to `JAVA_OPTS`. A JVM with no agent then broke the rule, and the gate passed. Another script handed the options on in an `@` file. That JVM had the agent, and the gate failed it for having none, which it did not before the fix. A nested `gate --classpath` fails the outer one too.

**Cause.** Read from the code. `GatedJvms.watch` looks for the roll's property anywhere in a process's environment and arguments, and not for a sign of the agent itself.

**Fix.** The options count only as a word of the command, or in one of the three variables that a JVM reads. And an agent now holds the gate's roll open from its start, which shows it however it was attached. Causeline's own command is left out.

**Cost.** One open file in each JVM under a gate.

**Tests.** `GateIT.failsOnAJvmWithNoAgentAndOnOneThatReachesNeitherMonitorNorFolder` has both cases, and so has `lab/finds/run census-1`.

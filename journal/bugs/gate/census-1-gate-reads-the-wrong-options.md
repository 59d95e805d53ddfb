# `gate` misjudges which JVMs have the agent (census-1, census-1b)

**Found by** the test of the fix of tell-7b.

**How it showed.** A script moved `JAVA_TOOL_OPTIONS` to `JAVA_OPTS`. A JVM with no agent then broke the rule, and the gate passed. Another script handed the options on in an `@` file. That JVM had the agent, and the gate failed it for having none, which it did not before the fix. A nested `gate --classpath` fails the outer one too.

**Cause.** Read from the code. `GatedJvms.watch` looks for the roll's property anywhere in a process's environment and arguments, and not for a sign of the agent itself.

**State.** Open. No fix has been tried. `lab/finds/run census-1` shows it.

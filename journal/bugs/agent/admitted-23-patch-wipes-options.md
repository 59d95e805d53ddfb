# admitted-23: the chart's patch wiped out the application's options

**Found by** the test of the manual's stated limits.

**How it showed.** After the patch, a JVM had lost its `-Xmx` and its trust store, and its container `NET_BIND_SERVICE`.

**Cause.** The patch set `JAVA_TOOL_OPTIONS` and `capabilities.add`. Kubernetes replaces both whole, and the chart does not see the workload.

**Fix.** The agent goes into `_JAVA_OPTIONS`, which the JVM reads as well as the two usual variables. The command that Helm prints reads the workload first, and refuses a container that sets that variable itself.
`SYS_NICE` is no longer in the patch. A second command reads the container's capabilities, and adds it.

| Other option | Why not |
|---|---|
| Append with `$(JAVA_TOOL_OPTIONS)` | A merge replaces the entry that it would refer to. An unset variable stays as that text, and the JVM does not start |
| Helm's `lookup` | It needs the workload to exist, and rights in its namespace. Its copy would be stale by the time that the patch is applied |

**What is open (admitted-23b).** An application that uses `_JAVA_OPTIONS` still loses it if the variable comes from its image or an `envFrom`, or if the patch is applied without that command. No patch can see an image's variables.
All three of the JVM's variables can be in use, so another default only moves the bug. Appending by `$(_JAVA_OPTIONS)` cannot see an image's value,
and a JVM that was given that text unexpanded refused to start. What remains is a preloaded native library or an admission webhook that reads images. Neither was built.

**Tests.** The find, and `install` in `lab/deploy/chart.py`, which runs the printed commands twice against a real API server.

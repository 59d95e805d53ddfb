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

**admitted-23b.** The variable was still lost if it came from an `envFrom`. Helm's command now reads those config maps and secrets, and leaves such a workload untouched.

Two other ways were tried. `$(_JAVA_OPTIONS)` appends an `envFrom`'s value, and JDK 17, 21 and 25 do start with that text unexpanded if `-XX:+IgnoreUnrecognizedVMOptions` is given too.
But that flag would hide every mistyped option of every patched application. A `.hotspotrc` file needs no variable, but the JVM ignores it unless an option names it.

**What was left.** The variable was still lost if it comes from the image, or if the patch is applied without that command. Two images that differ only in that variable give the same workload, so no patch can suit both, whichever of the JVM's three variables it takes.
What remains is a preloaded native library or an admission webhook that reads images. Neither was built.

So the chart no longer chooses. `variable` has no default, and Helm's refusal says how to pick one. A wrong pick still replaces the image's value.
The find takes the chart's default if it has one, and otherwise the first variable that the refusal offers and the application does not use.

**Tests.** The find, and `install` in `lab/deploy/chart.py`, which runs the printed commands twice against a real API server.

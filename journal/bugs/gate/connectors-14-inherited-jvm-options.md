# connectors-14: `gate` could not start if `JAVA_TOOL_OPTIONS` chose a collector

**Found by** the second examination of the clients and connectors, connectors-14.

**How it showed.** With `-XX:+UseSerialGC` there, the gate's monitor ended with "Multiple garbage collectors selected".

**Cause.** The monitor inherited the options that were meant for the tests. An agent or a debugger's port there would have reached it too.

**Fix.** For `gate`, the launcher sets the three variables that a JVM reads aside, and the gate gives them back to its command alone. Other commands keep them,
since they may be meant for the monitors. A monitor's own options switch the other collectors off, so `up` and `monitor` start as well.

**Cost.** None. **Test.** `GateIT.optionsForTheCommandsJvmsReachThemAlone`, the start in `UpDownIT.downStopsAClusterWhoseFolderWasRenamed`, and `lab/finds/run connectors-14`.

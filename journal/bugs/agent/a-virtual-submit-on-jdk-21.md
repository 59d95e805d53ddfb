# On JDK 21, one `submit` to a virtual-thread executor made the node a gap (jvm-7)

**Found by** the test of the agent inside real JVMs.

**How it showed.** 0 of 10 violations were reported, and `agent-check` always failed.

**Cause.** A hook demanded `ThreadBoundFuture.run`, which JDK 21 inherits. That JDK had never been tested.

**Fix.** The pool is noted in `taskComplete`, which both JDKs call on the task's thread. Making the old hook optional would have lost the order of `close` in silence.
That JDK's preview of `StructuredTaskScope` has other classes too, and had no hooks, so its subtasks were roots. They are hooked now, but a subtask's result only orders its reader, and is no cause.

**Tests.** `OrderIT` with `-Djdk=` a JDK 21, as `agent/matrix` runs it. It failed on 21.0.2 before. The build's JDK 17 cannot show it.

**Cost.** None.

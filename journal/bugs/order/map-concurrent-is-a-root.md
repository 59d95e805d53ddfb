# The function of `mapConcurrent` was a root (map-concurrent-is-a-root)

**Found by** a tester, on JDK 25. Ten of ten correct flows were reported. 0.8.0 has it too.

**Cause and fix** are those of [a process's logger](process-logger-is-a-root.md): the platform starts the thread, for one caller. It is now that caller's task.

**Test.** The find.

# What a `ProcessLogger` sent was a root (process-logger-is-a-root)

**Found by** a tester, as a lead. Ten of ten correct flows were reported.

**Cause.** `scala.sys.process` starts a thread for each stream of a process. A thread that the platform starts counted as a pool's, which is nobody's task.

**Fix.** A thread that this package starts is a task of the code that runs the process.

**Tests.** The hop `process` in `LibrariesIT.strangersStayStrangers`, which failed without the fix, and the find.

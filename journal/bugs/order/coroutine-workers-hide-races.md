# Tasks on Kotlin's dispatchers followed strangers (coroutine-workers-hide-races)

**Found by** a tester. Plain tasks on `Dispatchers.IO.asExecutor()` followed whatever their worker had run, and 15 of 20 races were missed. 0.8.0 has it too.

**Cause and fix.** Those workers have a loop of their own, in a listed library. It is now woven [as the servers' pools are](task-on-a-servers-pool.md). While such an executor has used only one thread, the races are suspects.

**Tests.** The hop `coroutines-executor` in `LibrariesIT.strangersStayStrangers`, and the find.

# A task that a thread ran itself took an old giver's past (task-run-by-hand-keeps-an-old-giver)

**Found by** a tester of [the fix for libraries' own pools](task-on-a-servers-pool.md), which had caused it. 14 of 16 flows had wrong verdicts.

**Cause.** A task's note lasted as long as the task, and any woven call of `run` used it. So a `Runnable` that had once been given to Spring's executor left the thread that later called it.
For the same reason a task that was given twice in turn, as one that schedules itself again, had an unknown past.

**Fix.** The note is used only with none of the application's code between the call and the pool's loop.
The first try took the executor's whole package for that loop, and a helper there passed for it. The second searched the whole stack, and a tester showed that a factory which wraps the pool's threads then made every task a root (own-thread-factory-hides-the-giver).
The loop is now the executor's own class, or a listed library's pool.
A note also counts its runs, and the next giver replaces one that has none left. Only the first executor's calls count, so a step that gives one task to two such pools is counted once.

**Tests.** `*-runAgain-*`, which failed without the fix, `*-oneTaskOfTwo*` and the find.

**Cost.** A walk of a short stack for each of the application's tasks on such a pool.

# A task that a thread ran itself took an old giver's past (task-run-by-hand-keeps-an-old-giver)

**Found by** a tester of [the fix for libraries' own pools](task-on-a-servers-pool.md), which had caused it. 14 of 16 flows had wrong verdicts.

**Cause.** A task's note lasted as long as the task, and any woven call of `run` used it. So a `Runnable` that had once been given to Spring's executor left the thread that later called it.
For the same reason a task that was given twice in turn, as one that schedules itself again, had an unknown past.

**Fix.** The note is used only with none of the application's code on the stack. The first try stopped looking at the executor's own package, for the sake of threads whose factory wraps their loop, and a helper in that package then passed for the loop. On such threads a task stays a root.
A note also counts its runs, and the next giver replaces one that has none left. Only the first executor's calls count, so a step that gives one task to two such pools is counted once.

**Tests.** `*-runAgain-*`, which failed without the fix, `*-oneTaskOfTwo*` and the find.

**Cost.** A walk of a short stack for each of the application's tasks on such a pool.

# A library's loop in a pool was taken for its giver's task (the rest of admitted-16 and agent-19)

**Found by** reading, after the fixes of admitted-16 and retry-6.

**How it showed.** For one second, what such a loop sent for anybody's job was sent and caused by whoever gave the loop to the pool.
A task of an unknown library's queueing executor, such as a shaded Guava's, also lost its own past.

**Cause.** Every class that was on no list of libraries counted as the application's task.

**Fix.** `LibraryTasks` looks at a task before it runs. A class outside the application's root packages works for its giver only if it holds one of the application's tasks, by fields for code with no parameters.
Any other is in doubt from its first send of an application's message, as a long task is. If it belongs to an `Executor` of that library, its past is unknown too, even if a root has woken it.

| Other option, none of them built | Why not |
|---|---|
| Doubt every task of another jar | Wrappers for logging contexts, and applications of several modules, would get gaps |
| An unknown past for every task in doubt | Each answer of an unknown HTTP client would leave the races of its receiver unchecked |
| Doubt from the task's start | Each database call through a library's pool would cost more records, and the causes of its callbacks would be in doubt |

**Cost.** Two look-ups by class for each task that has a giver, one for any other, and a few fields read for a wrapper. It was not measured by itself.
If a library's task calls a listener that sends, verdicts on who sent or caused that are gaps.

**Left.** A future that such a loop completed in its first second counted as completed for the loop's giver, until [loop-completes](loop-completes.md).
An unknown library's future that runs its callbacks itself runs no code of the agent's, and stays under K6b.

**Tests.** `librarysLoop` in `OrderIT`, and the two runs of `Workers.Serial`, failed without the fix. `librarysWrapper` passes with and without it.

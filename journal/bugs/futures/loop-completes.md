# loop-completes: what a library's loop handed on was caused by the loop's giver

**Found by** the review of [the fix for such a loop's sends](a-librarys-loop-in-a-pool.md).

**How it showed.** A loop completed a future for somebody else's job. Its callback's send was certainly caused by the step that had given the loop to the pool.
A new test showed the same kind for a Scala promise. It also covers tasks that the loop gives to four kinds of executor.

**Cause.** The doubt began only at the first send of an application's message.

**Fix.** It also begins when the task completes a future, gives a task, sets up a callback or a timer, or offers an element.
A future that came with the task is no reason for doubt: the task's own, one that the giver's step made, or one in a final field of the task.
That keeps a database driver's task for one call exact, for whose sake doubting every completion had been rejected.

**Cost.** If a library's task hands its own call on to another task, verdicts on the causes of that call's result are gaps. Order is kept. A completion tests one more field; it was not timed.

**Tests.** `OrderIT`'s `librarysLoopCompletes` and `librarysLoopHandsOn`, seen failing. `librarysCall` passes with and without the fix.

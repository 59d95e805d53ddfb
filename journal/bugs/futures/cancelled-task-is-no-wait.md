# Finding a task cancelled ordered nothing (cancelled-task-is-no-wait)

**Found by** a tester of [the fix for polled futures](polled-future.md).

**How it showed.** A step polled a timer's `isDone` until the payment's callback had cancelled it. All 10 correct flows were reported.

**Cause.** A cancelled `FutureTask` or `ForkJoinTask` had no completion, though a cancelled `CompletableFuture` has one.

**Fix.** `cancel` notes its caller's past before it acts, since it wakes the waiters itself. A look or a read that finds the task cancelled follows that.
The note lies in a table, as the task's own still holds its set-up. Tasks of the listed libraries are left out, so the time-outs that they cancel cost nothing.

**Tests.** `look-cancelled*` in `LibrariesIT`; `lab/finds/run cancelled-task-is-no-wait`.

**Cost.** A weak entry for each task of the application's that is cancelled.

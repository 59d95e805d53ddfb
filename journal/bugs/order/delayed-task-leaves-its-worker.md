# A delayed task of RxJava did not follow its worker's others (delayed-task-leaves-its-worker)

**Found by** a tester of [the fix for libraries' timers](../../decisions/whose-code-it-is.md), which had caused it.

**How it showed.** On one worker of the computation scheduler, a task with a delay was a race with an earlier one that had none: 10 false reports in 10 flows.

**Cause.** A worker is known by the list that holds its tasks, and this one has two. We had seen that, and wrongly took it for too rare to matter.

**Fix.** A hook on the worker's constructor notes that both are one worker's. It is the only hook in RxJava, and a release that lacks those fields is a gap.

**Tests.** `rx3-workerWithDelays` in `LibrariesIT.strangersStayStrangers`; `lab/finds/run delayed-task-leaves-its-worker`.

**Cost.** Two weak entries for each such worker.

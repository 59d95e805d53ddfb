# public-3: the runs of one periodic task counted as concurrent

**Found by** a program in the situation of a public bug report. A job opens a batch in one run and closes it in the next: 15 false reports in 15.

**Cause.** Each run was a strand that received the same set-up, and nothing else. But the scheduler starts a run only when the last has ended.

| Option | Result |
|---|---|
| Each run sets up the next, as a task that schedules itself does | The order is right and the causes are wrong: every reply that any run ever read would cause all later sends, and fill their chains |
| Each run begins with a wait for the one before | Right, but an idle poller writes two records a run, and a search has to walk through all of them |
| **The same, written only before a run's first record** | Chosen. Idle runs are passed over. A run that sends costs one more record, and the monitors need no change |

**What was harder than it looked.**

- A pool queues the next run from inside the task, before the task's frame ends, so another thread could begin it first. The run's end is taken in `runAndReset`.
- The commonest periodic task is scheduled by `main` before it has sent anything, and had no set-up and no wrapper at all.
- We expected only missing orders. Three of the 14 pairs of scheduler and giver had the opposite fault: the earlier run *caused* the later.
  Pekko's `scheduleWithFixedDelay` sets up the next run from the thread that has just sent, and a `java.util.Timer` ran all tasks with no past on one strand.
  Those tasks of a timer keep their order among each other, since programs may rely on it, and lose only the causes.
- With no delay and an executor that runs tasks in place, the first run happens inside the scheduling call. If its giver had no past, it passed for the framework's, and its sends were not recorded (public-3b).

**Cost.** An actor's periodic timer is such a task too, so each tick has a wait beside its strand. That was not timed.

**Tests.** `PeriodicScenes` in `OrderIT`: all 15 failed before. Also the move `periodic` of the random programs, the twist `PERIODIC_TASKS`, and `lab/finds/run public-3`.

# A task on cats-effect's scheduler was a root (cats-scheduler-is-a-root)

**Found by** a tester, as a lead.

**How it showed.** What a task of `runtime.scheduler.sleep` sent did not follow its giver, which gave false reports.

**Cause.** The pool keeps its timers in a heap of its own, and only `execute` had a hook.

**Fix.** `sleep` wraps a plain task as `execute` does.

**Test.** The hop `cats-scheduler` in `LibrariesIT.strangersStayStrangers`, which failed without the fix.

**Cost.** None for a fiber's own sleep.

# A plain `Runnable` on the pool of cats-effect or ZIO was a root (plain-task-on-a-fibers-pool)

**Found by** a tester, as a lead.

**How it showed.** What such a task sent did not follow its giver, which gave false reports, and did follow the tasks of strangers on that worker.

**Cause.** Only fibers were followed on those pools.

**Fix.** A task that is no fiber and no listed library's is wrapped with its set-up. ZIO tests the task's class in `submit`, and the weaver refused a stand-in there, so that hook is on the calls that queue it.

**Tests.** The hops `cats-compute` and `zio-executor` in `LibrariesIT.strangersStayStrangers`, seen failing.

**Cost.** One test of a class each time that a fiber is scheduled.

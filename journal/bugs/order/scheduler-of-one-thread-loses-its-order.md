# Reactor's schedulers of one thread lost their order (scheduler-of-one-thread-loses-its-order)

**Found by** a tester of [the fix for libraries' timers](../../decisions/whose-code-it-is.md), which had caused it.

**How it showed.** Two `subscribeOn` tasks on `newParallel(name, 1)` or `newBoundedElastic(1, ...)` were reported as a race, in 20 correct flows of 20.

**Cause.** Only `single` counted as the application's choice of one thread. On the others, only the tasks of one worker were ordered.

**Fix.** The two schedulers' constructors note a size of one, by their factory of threads, and all pools with that factory share one order. So it outlasts an idle thread's eviction.
The default schedulers are left out: on one processor they have one thread, which nobody has chosen.

**Tests.** `reactor-parallelOfOne` and `reactor-elasticOfOne` in `LibrariesIT.strangersStayStrangers`; `lab/finds/run scheduler-of-one-thread-loses-its-order`.

**Cost.** None for a task.

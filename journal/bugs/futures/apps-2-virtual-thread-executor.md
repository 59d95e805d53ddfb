# apps-2: on virtual threads, the framework's own tasks counted as the application's

**Found by** the examination of the clients and connectors.

**How it showed.** With `executor = virtual-thread-executor`, a persistent actor that stashed its first command received it twice: 20 false reports in 20 verdicts.

**Cause.** The hook sat on `ThreadPerTaskExecutor.newThread`. What `execute` is given arrives there inside the JDK's `TaskRunner`, which passed for the application's class. So the dispatcher's
task that cancels the recovery timer was a send by the handler.

**Fix.** A second hook sees the task before the JDK wraps it, and `TaskRunner` counts as a library's.

**Test.** `lab/finds/run apps-2`, which needs `LATER_JDK`. It exits 1 without the fix. `connectors-11` shows that the application's own tasks on that executor keep their order.

**Cost.** None: such a dispatcher now records less.

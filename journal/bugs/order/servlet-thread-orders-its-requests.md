# A thread of Tomcat or Jetty made each request the cause of its later ones (servlet-thread-orders-its-requests)

**Found by** a tester.

**How it showed.** 104 false reports and 72 silent misses in 300 verdicts: "sent Release for order 11 because Payment sent Ack for order 1".

**Cause.** A thread started afresh only in the hooks on the JDK's pools. These servers have loops of their own, so a worker was one strand for life, and each reply that it had waited for caused all that it did later.

**Fix.** The calls of `Runnable.run` in unlisted code, and in Jetty's pools, are woven (`TaskCalls`). A thread that comes back to such a call has ended a task, if only the pool's own package and `run` methods lie beneath the call (`TaskLoop`).

| Option | Why not |
|---|---|
| Hooks for the two servers | They would be new libraries, and Undertow and Quartz would stay wrong |
| An unknown past on every library's thread | A request that asks, waits and tells is rightly decided today |
| Start afresh at any such call with none of the application's code beneath it | A server calls `run` between two of the application's filters too, and their order would be lost |

Three things keep what was right before:

- A library's only thread may promise order. So until a pool has had a second thread, its tasks stay on one strand. Only after a task that has waited, whose reply would cause all later ones, does the next start afresh with an unknown past.
  At first every task did, but then each answer of a driver with an event loop of its own would have had an unknown past.
- Each task still follows the thread that started its own, so a request comes after the application's start. An actor that happened to need the thread first is left out.
- Whoever joins the thread comes after all its tasks.

The application's own tasks on such pools have since been [followed](task-on-a-servers-pool.md).

**Left.** A server that reads a connection's next request within the same task, because it has arrived already, keeps the two on one strand. So does a loop that calls no `Runnable`, such as a broker's consumer.

**Tests.** `unlisted-ownPool-*` in `LibrariesIT.strangersStayStrangers`, seen failing; `lab/finds/run servlet-thread-orders-its-requests`.

**Cost.** One short walk of the stack for each task that follows one with a past. Each unlisted class's constants are searched as it loads.

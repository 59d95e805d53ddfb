# accent-3: a task of the coordinated shutdown did not come after the step that added it

**Found by** the test of the connectors, on Pekko, Akka and Scala 3.

**How it showed.** An actor got an ack and called `addTask`. What the task sent was reported in 10 flows of 10, and the opposite rule held in silence.

**Cause.** The framework keeps the tasks in a table that had no hook. They ran as a part of the shutdown's own chain of futures.

**Fix.** `ShutdownTask` runs each as a callback of the code that added it. It comes after the shutdown so far, and the shutdown goes on after it.
The hook is on the table's `register`, since Pekko 1.7 inlines `addTask` into its Java form and into `addActorTerminationTask`.

**A design that lost, on paper.** Wrapping every task. Sharding and the cluster add theirs inside whichever actor first uses them, and their messages would have become that actor's sends.
The function's class cannot tell the two apart, because the Java forms wrap it in one of the framework's. So the caller on the stack decides.

**Tests.** `OrderIT.whatRunsAtAShutdownComesAfterWhoeverAddedItAndEndedTheJvm`, and `lab/finds/run accent-3`.

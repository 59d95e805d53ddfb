# A thread of Netty's made each job the cause of its later ones (loop-orders-its-jobs)

**Found by** trying [the fix for Tomcat and Jetty](servlet-thread-orders-its-requests.md) on other loops. Undertow's workers and Quartz were right already.

**How it showed.** A handler on a `DefaultEventExecutorGroup` asks an actor and waits. That gave 36 false reports and 40 silent misses in 120 verdicts.

**Cause.** Netty is a listed library, so the calls of `run` in its pools were not woven.

**Fix.** They are, as Jetty's are. Each of its executors has one thread, so the job after one that has waited has an unknown past. The 20 races between such jobs are suspects, and the other 100 verdicts are right.

**Test.** The find.

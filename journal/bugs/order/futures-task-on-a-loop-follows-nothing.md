# A future's task on a library's lone thread follows nothing (futures-task-on-a-loop-follows-nothing)

**Found by** a tester. **It is open,** and 0.8.0 has it too. One step gives a plain task and then `runAsync` to one loop of a Netty group, or to Tomcat's pool with one thread. The second was reported as unordered in 20 of 20 flows.

**Cause.** A future's task runs its callback in a frame of its own, which gets neither the order nor the doubt that [a plain task there](task-on-a-servers-pool.md) gets.

**What was tried.** A first draft gave every future's task on such a thread that doubt. It was dropped before it ran: drivers run their own callbacks there, and an unknown past for those [has made suspects before](housekeeping-made-suspects.md).
It should be limited to callbacks of the application's own, whose class shows only once the callback begins. That was not built.

**Test.** The find, which is marked open.

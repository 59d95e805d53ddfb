# Futures on a sequential executor did not follow each other (sequential-executor-forgets-futures)

**Found by** a tester. 0.8.0 has it too. `runAsync` and Scala's `Future` on Guava's sequential executor gave 20 false reports in 20 flows.

**Cause.** The order was kept in the frame of each task. A future's task runs its callback in a frame of its own.

**Fix.** While it runs a task, such an executor is the thread's executor of one thread, as a pool of the JDK's is. Netty's ordered executors had the same fault, and have the same fix.
Futures on the lone thread of any other library's loop stay unordered. Drivers run their own callbacks there, and an unknown past for those [has made suspects before](housekeeping-made-suspects.md).

**Tests.** `oneThread-guavasSequence-*` and `oneThread-netty-*` in `LibrariesIT`, and the find.

**Cost.** A plain task there now has both links, which is about three more records.

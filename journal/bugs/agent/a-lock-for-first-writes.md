# All threads shared one lock for an operator's first write (a-lock-for-first-writes)

**Found by** a tester who read `SharedState.beginWrites`. No stall was measured.

**Cause.** The first write to an object of Reactor or RxJava puts a list into its added field. That was done under one lock for the whole JVM, though the agent is to take none on the application's threads.

**Fix.** A compare-and-set on the field. The field's usual way to that needs `invokedynamic`, which RxJava 2's class files cannot hold, so it goes by the field's offset.

**Tests.** `JoinScenes` pass through it. None fails with the lock.

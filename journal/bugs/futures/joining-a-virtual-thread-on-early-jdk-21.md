# On JDK 21.0.2, joining a virtual thread ordered nothing (jvm-11)

**Found by** the test of the agent inside real JVMs.

**How it showed.** 10 false reports of 10, and 10 silent misses.

**Cause.** There `VirtualThread.run` unmounts before it returns, so the end was noted on the carrier.

**Fix.** The hook is on `StackableScope.popAll`, which a virtual thread calls last while it is mounted. `runWith` would end before the handler of uncaught exceptions, and JDK 25 has it in another class.

**Tests.** `virtualThread` in `OrderIT`, with `-Djdk=` that JDK. The build's JDK 17 cannot show it.

**Cost.** None.

# A worker of Reactor's on virtual threads lost its order (virtual-elastic-worker-loses-its-order)

**Found by** a tester, on JDK 25. Ten of ten correct flows were reported. 0.8.0 has it too.

**Cause.** On virtual threads `boundedElastic` has no pool of the JDK's. Each task's thread is started by the task before, or by its giver.

**Fix.** Its task keeps its giver, and follows the earlier tasks of its worker. The class exists only from JDK 21 on, but a sibling has a stub before that: with that sibling as its sign, Reactor made every node on JDK 17 a gap, which the tests showed at once.

**Test.** The find.

# soak-2: a replay waited for each slice that it had dropped

**Found by** the property test, as "checkedThrough stalled" at seeds 4000031039, 4000058567 and 4000058815. All have a crash and very little memory for slices.

**How it showed.** After the crash some partitions replayed about five slices in a turn, and then waited. The test's idle turns are 2 s apart, so they never caught up. No verdict was wrong.

**Cause.** A key owner orders slices ahead by the size of the last one, and drops an answer that finds no room. When it then needed that slice, it waited 0.3 s as for a lost message.
The slice's owner would not have sent it sooner either, since it takes an equal request within 0.3 s for a repeat that has crossed its answer.
On a real monitor that is short of memory, each such slice could so cost a replay or a late pass 0.3 s. We saw it only in tests.

**Fix.** A dropped slice is asked for as soon as a pass needs it. A request carries a number that grows with each drop, so it differs from the one before.

**A try that failed.** Each order counted its own drops. That passed the three seeds but not the new test: an order is forgotten when the reach shrinks, and its successor began at 0.

**Cost.** One more number in a request, as part of protocol 5.

**Tests.** `ReplayWithLittleRoomTest`, seen failing. `EngineAgreesWithVerifierTest` has the seeds.

# attic-3: a router's answer does not follow the end of a routee that was added

**Found by** the test of the operator's tools.

**How it showed.** An actor joined a classic pool or group by `AddRoutee`, and stopped. Whoever learned that by `GetRoutees` or a dead letter was falsely reported, 3 of 3.

**Cause.** `Ending.noteDeath` kept only the notices of children. A router also watches an added routee, and drops it at its end.

**Fix.** A classic router keeps every death notice. One with no stamp leaves the answer's past unknown.

**Test.** `addedToPool` and `addedToGroup` in `OrderIT`, and `lab/finds/run attic-3`.

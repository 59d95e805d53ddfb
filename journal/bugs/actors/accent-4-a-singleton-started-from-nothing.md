# accent-4: a singleton's start did not come after its manager's spawn

**Found by** the test of the framework's less common idioms.

**How it showed.** An actor got an ack and started a cluster singleton, whose set-up sent a release. That gave 10 false reports of 10, and as many silent misses under the opposite rule.

**Cause.** The manager spawns the singleton for a cluster event, which has no past. It had forgotten its own spawn by then, so the start was a root.

**Fix.** A child of one of the framework's actors comes after that actor's spawn, whatever else led to it (`Spawns`). Guardians and sharding are left out, since they spawn for others.
Recording the manager from its own start would also give the order. But all its causes would be unknown, so that was not built.

**Tests.** `SpawnsIT`'s `singleton` and `grown`, and the find `accent-4`.

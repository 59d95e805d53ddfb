# accent-6: a top-level pool's routees did not start after the pool's spawn

**Found by** the test of the framework's less common idioms.

**How it showed.** An actor got an ack and gave a pool to `system.actorOf`. A routee's `preStart` sent a release. That gave 10 false reports of 10, and as many silent misses under the opposite rule.

**Cause.** The guardian makes such a pool's routees later, while it handles a signal that has no past.

**Fix.** The guardian carries the pool's spawn while it starts the pool, which also reaches routees on other nodes. Those that are added later are covered by [accent-4's fix](accent-4-a-singleton-started-from-nothing.md), if they are local.

**Tests.** `SpawnsIT`'s `pool` and `far`, and the find `accent-6`.

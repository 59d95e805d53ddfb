# brogue-2: grown routee under through

**Found by** the test of the framework's starts.

**How it showed.** `through` finds no path to the start of a routee that `AdjustPoolSize` adds, and probably none to a daemon process. That gives false reports and misses.

**Cause, from the code.** The path runs through a strand of the pool's own actor, which `through` does not pass.

**Fix.** A relay's records have a nature of their own, `RELAY`, and every `through` passes them. They were `OPAQUE`, as a stream's are.
That covers the whole kind: a pool's routees, `SpawnProtocol`'s children, a backoff supervisor's restarts and a shard's stop messages. Each answer is a strand, so passing them orders no two requests.

The guess about daemons was right. What keeps a daemon alive has an order of its own, so it was not among the relays. It serves one `init`, and is passed too.

| Other option, not built | Why not |
|---|---|
| Mark the spawn's strand as a look-up's, which `through` passes | A mark is on one record. A send that a rule names has a record of its own, with its message's shape |

**Tests.** `lab/finds/run brogue-2`. `SpawnsIT` now demands, for each of its scenes, a path of relays and the application's actors alone.

# apps-6: the routees of a pool that is an entity had the shard's id as their kind

**Found by** the examination of the clients and connectors.

**How it showed.** With `RoundRobinPool(2).props(...)` as an entity's `Props`, the routees were recorded as the entities `7/$a` and `7/$b`: 10 false reports of 10.

**Cause.** The actor that was running when a cell was made was taken for its parent. A pool makes its routees on the thread of whoever spawns it, here the shard.

**Fix.** A new actor is an entity, or stands for one, only if its path is a child's of that shard or supervisor. The routees have their class as their kind, as any routee has.

**Test.** `lab/finds/run apps-6`, which CI repeats. It exits 1 without the fix.

**Cost.** Three reflective calls and a comparison of paths when an entity starts. It was not timed.

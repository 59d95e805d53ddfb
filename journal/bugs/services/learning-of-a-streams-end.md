# Learning late of a stream's end had no order

**Found by** the examination of the edges, edge-3. What followed a failed `offer`, or a producer that a closed `MergeHub` cancelled, gave 20 false reports of 20.
So did a late watch of a `Source.actorRef`'s reference, edge-3b.

**Cause.** Each reads a flag that the stream left, and no message passes.

**Fix.** A stage and a stage's reference are stamped as they end. The failed future, the producer and the death notice take that stamp.
An `offer` whose result nobody reads orders nothing.

**Tests.** `OrderIT`'s `offerAfterEnd`, `feedAfterEnd` and `watchAfterEnd`, all seen failing.

**Cost.** Each stage, message adapter and stage's reference has three more fields, about 24 bytes.

**A slip.** The first hook on a hub's draining took a static method for an instance's, so `drainAndComplete` gave a gap. `feedWhileDraining` covers it.

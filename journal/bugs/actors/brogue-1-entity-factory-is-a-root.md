# brogue-1: entity factory is a root

**Found by** the test of the framework's starts.

**How it showed.** What a typed entity's factory sends outside `Behaviors.setup` comes after nothing. That gives false reports and misses.

**Cause, from the code.** The factory runs in a frame with no past. `Spawns.takeRequest` has the stamp that it needs.

**Fix.** The factory runs as a continuation of the message for which its shard starts the entity, on a strand of that shard, which `through` passes. The entity's start comes after it.
With remembered entities that message came earlier, so the shard keeps its stamp by the entity's id. A factory that does nothing else costs no record.

An earlier round had made these sends roots, so that they would not pass for the first message itself. They are still sends of their own, and now have it as their cause.

**What failed.** The first version only stamped what the factory sends, as the shard's answer. The agent ignores waits, threads, calls and Kafka's records in the framework's code, so a factory that blocked on a future still lost that order. And the entity's start did not follow the factory's sends.
That version also skipped the record for any spawn of a shard's child. A hand-off's stopper is such a child too, and lost its request, which `AnswersIT` showed.

The function given to `ShardingConsumerController` had the same fault, with 40 wrong verdicts of 40 where it waited for a reply (`brogue-1-consumer`). It now runs as a continuation too.

**Tests.** `lab/finds/run brogue-1`, and `SpawnsIT`'s four scenes with a factory.

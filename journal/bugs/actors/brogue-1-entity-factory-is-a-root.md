# brogue-1: entity factory is a root

**Found by** the test of the framework's starts.

**How it showed.** What a typed entity's factory sends outside `Behaviors.setup` comes after nothing. That gives false reports and misses.

**Cause, from the code.** The factory runs in a frame with no past. `Spawns.takeRequest` has the stamp that it needs.

**Fix.** What the factory sends, spawns or schedules is the shard's answer to the message for which it starts the entity. With remembered entities that message came earlier, so the shard keeps its stamp by the entity's id.
A factory that sends nothing costs no record. An earlier round had made these sends roots, so that they would not pass for the first message itself. They are still sends of their own, and now have it as their cause.

**What failed.** The first version skipped the record for any spawn of a shard's child. A hand-off's stopper is such a child too, and lost its request. `AnswersIT` showed that.

| Other option, not built | Why not |
|---|---|
| Run the factory on a thread's strand that waits for the request | It would also follow a factory that blocks on a future, which is still not seen. But `through` passes a thread only if it has one of the two events, and the hook runs for every message that a shard delivers |

**Tests.** `lab/finds/run brogue-1`, and `SpawnsIT`'s scenes `factory` and `rememberedFactory`.

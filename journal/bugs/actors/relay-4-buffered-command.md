# relay-4: a buffered command that was no envelope turned reports into suspects

**Found by** the test of the fixes to routers, tasks and envelopes, one of which brought it.

**How it showed.** The first command of a shard held an `Ack`. None of 12 violations of a rule on sends of `Ack` was reported, of any key.

**Cause.** Every field of a buffered message counted as a possible content. We had taken the cost for a moment's gap, but it lasts for the rule's whole window.

**Fix.** Only a class from which an extractor in this JVM has taken a message counts as an envelope.

**Cost.** That undoes part of [the earlier fix](../actors/an-envelope-that-sharding-holds-back.md). The first envelopes of a class, and all on a node that has only a proxy, are open again as envelope-made.

**Test.** `SideDoorsIT.soItIsWhileShardingHoldsItsEnvelopeBack`, seen failing; `lab/finds/run relay-4`.

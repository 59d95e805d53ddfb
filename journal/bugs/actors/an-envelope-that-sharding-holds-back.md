# The gap for a message in one's own sharding envelope came only when it was unwrapped (the rest of admitted-4)

**Found by** reading, after the fix of admitted-4.

**How it showed.** While a proxy held the envelope back, nothing said that the send of its content was missing. A verdict of that time could be wrong.

**Cause.** Only the extractor knows the content, and it runs in the shard.

**Fix.** When sharding buffers one of the application's messages, each object in its fields counts as a possible content. A rule that names the send of one gets its gap at once.
Dating the shard's gap from the send was rejected, unbuilt: the false report would be out by then.

**Cost.** If a buffered message is no envelope, but has a field whose class a rule names as sent, that rule has a needless gap for that moment. That proved too dear, and relay-4 narrowed the fix to known envelopes.

**Left, until [envelope-made](envelope-made.md).** An extractor may build its message, take it from deeper down, or from a field of a platform's type such as `String`. The agent may not run the extractor to find out,
and a gap for every rule on a send would come with each shard's start.

**Test.** `SideDoorsIT.soItIsWhileShardingHoldsItsEnvelopeBack`, seen failing.

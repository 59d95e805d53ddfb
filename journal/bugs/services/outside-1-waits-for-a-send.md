# A wait for a Kafka send did not follow its callback (outside-1)

**Found by** the cases from public bug reports. An actor called `get` or `flush` after a send with a callback, and 20 correct flows of 20 were reported.

**Cause.** The client waits on a latch, which has no hook.

**Fix.** A callback notes its end. `get` follows that of its own send. `flush`, the end of a transaction and `close` follow those of the sends that were made before they began.
A hook on the latch would not do: `flush` skips a batch that has ended already. A callback that neither sends nor waits is left out, or a shared producer would order all its users.
An interceptor's `onAcknowledgement` is now a continuation even if the send has no callback, so waits follow it too.

**Cost.** The ends are kept as a pool's are, in `Pools.Work`: about one record for each callback that acts, and up to 32 for a flush. After some 65,000 such callbacks with no flush, the next flush has an unknown past.

**Test.** `KafkaIT.aWaitForASendFollowsItsCallback`.

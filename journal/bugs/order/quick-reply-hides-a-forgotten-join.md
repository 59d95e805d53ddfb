# A reply that is back at once hides a ZIO fiber's forgotten join (quick-reply-hides-a-forgotten-join)

**Found by** a tester. **It is open.** 0.8.0 is right, and 59572c8e0 is not. The end of a scope or parent followed an unjoined fiber's `fromCompletableFuture` in 20 of 20 flows, if the reply was back before ZIO looked.

**Cause.** ZIO reads a complete stage where it cannot be interrupted, so that is [a sure wait](forgotten-join-is-hidden.md). It came with [the fix for ended children](wait-for-children-forgets-the-ended.md), whose false reports were worse. No fix was tried.

**Test.** The find, which is marked open.

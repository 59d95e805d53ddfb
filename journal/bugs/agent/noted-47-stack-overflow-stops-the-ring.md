# A stack overflow in the middle of a record stops the ring for good (noted-47)

**Found by** a reading of [the ring's design](../../decisions/shipper-process.md), and then by a test that records at each of the last 300 depths of a stack.

**How it showed.** In that test's second round, no later record came out of the ring.

**Cause.** The handler published the claimed slot with the two calls that the claim had just made from deeper in the stack, and took that as proof that there was room.
We did not trace why there was none. The likely reason is that the claim is compiled, and needs almost no stack, while the handler has never run.
The old test threw the error itself, with plenty of stack.

**Fix.** The handler first notes the slot in `UnfilledSlots`, with no call. If it then cannot abandon the slot, the next claim of any thread does.
The sender cannot do it: it is in another process, and cannot tell such a slot from a slow thread's.

**Cost.** One more field is read for each record. That was not measured. Until the JVM's next record, its watermark stands still.

**Test.** `RingTest.norDoesOneThatRecordsAtEveryDepthOfItsStack`, seen failing.

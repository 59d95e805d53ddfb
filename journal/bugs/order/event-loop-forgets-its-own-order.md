# After a handler's wait, a Netty loop's order is unknown (event-loop-forgets-its-own-order)

**Found by** a tester of [the fix for Netty's loops](loop-orders-its-jobs.md), which caused it. **It is open,** and gives gaps only.

**How it shows.** A handler waits for an ask, and the same channel's next read releases. 0.8.0 held that, and it is now unchecked.

**Cause.** After a task that has waited, a lone thread starts afresh with an unknown past. To keep the order and drop only the causes would decide this, but would also order all other channels of that loop after the reply, which hid 20 races of 20. The agent does not see which channel a task is for.

The find's other flow, a task that schedules itself again, [is fixed](task-run-by-hand-keeps-an-old-giver.md).

**Test.** The find, which is marked open.

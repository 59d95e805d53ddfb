# A fast clock pushed a healthy node's clock ahead (record-3)

**Found by** the examination of the core, record-3.

**How it showed.** One member's clock was slewed 1.5 s ahead while its agent could not reach the monitors. Its messages set the clock of a healthy
member, where two events 1.8 s apart were recorded 0.34 s apart: 20 false reports and 20 silent misses, of 20.

**Cause.** A receiver took any stamp up to 10 s ahead as its own time, and its batches stated only the error of its own clock. That relies on the sender's
error being in the monitors' skew. It is not if the sender is silent, or is so wrong that its batches count as lost.

**Fix.** A thread that records a time ahead of its node's clock notes the distance in the shared memory, and the batch adds the largest to its error.
A stamp from over 500 ms ahead is not followed, and its receive has an unknown past. To follow it would cost all the healthy node's records of that time.
The same test now guards a node that is switched off, whose actors' clocks took any stamp.

The encoder remembered only the largest error, so a smaller one that came meanwhile could end with it. It now keeps each until its own records have left.

| Option | Why not |
|---|---|
| Compare a record's clock with the time at which it is encoded | That is too late by however long the agent's process was paused |
| Put the sender's error in the stamp | The stamp has no room, and a sender that cannot measure does not know its error |

**Tests.** Three in `EncoderTest`, seen failing, and `lab/finds/run record-3`. There the 40 verdicts are now unchecked, under the fast node's gaps.

**Cost.** A batch's error grows by the real distance between two nodes' clocks, which is at most the sum of their errors. If two nodes are wrong
in opposite ways by over 500 ms in all, messages between them now have an unknown past. The added comparison in each record was not measured.

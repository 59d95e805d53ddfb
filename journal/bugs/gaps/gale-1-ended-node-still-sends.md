# Correct flows through a JVM that was wrongly declared gone were reported (gale-1)

**Found by** the test that checks clients' records under random faults.

**How it showed.** A node's agent was paused, and `nodes gone` ended it. Each of 20 orders was paid there and released on another node. All were reported, with no assumption.
The random run had seven false reports, of `caused by`, `cause`, `through` and `unless`. One was stored 65 s after the JVM had joined again.

**Cause.** The node's loss ended with the operator's word. A send that was then not found, outside any loss, counted as no order.

**Fix.** A slice with a record whose cause lies on a node that was ended in a silence announces a loss of that node at that record. Every window that such an order could pass through holds that moment.
And once the JVM returns, or [its remains](noted-23-wrongly-gone.md) show that it ran on, all nodes get a gap for that time and each rule's reach around it.

**Not chosen.** A loss from the node's end on. A message that was stashed for an hour would then put that hour under a gap. Records do not keep their causes' clocks, so a late receive cannot be told from a late send.

**Cost.** One more look at each record while the roster has such a node, which was not measured. A message of a dead node that is received after its end leaves [a loss of 5 s](census-5-ended-member-floods-gaps.md).

**Tests.** `WronglyGoneTest`, seen failing, `RestoreTest` for the gap, and `lab/finds/run gale-1`.

## A node that only receives (gale-1-one-way)

If the JVM sends nothing back, `must be followed by` is still reported for an event that it had, and the gap comes only with its return. The monitors have the same records as if it had died at the operator's word, and then the report is due.
So no monitor can fix this. A member of a cluster is not such a JVM, since its gossip is recorded.

So the report names the assumption `nodes gone`. It has it if its clause asks for a later event, and a node that was ended in a silence before the trigger is tied to the trigger's node and not cut off from it.
A removed member is cut off, and a killed container whose records were shipped was not ended in a silence, so the usual deaths add nothing. The report still pages: otherwise one `nodes gone` would end all paging for such rules.
The test that demanded no report at all now demands the assumption, and none on a report from before the silence.

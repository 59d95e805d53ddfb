# Removal from a cluster was taken for the end of a JVM (leads-1, leads-4, leads-9)

**Found by** the examination of verdicts on real clusters: leads-1, leads-4 and leads-9.

**How it showed.**

| Id | Run | Result |
|---|---|---|
| leads-1 | A member is cut off, is removed, and runs on | Its gap closed at the removal. Its own violations, and concurrency with it, were silent misses |
| leads-4 | A JVM leaves, joins again, and its agent's process pauses | It was declared `gone`, and flows that began on it were reported |
| leads-9 | The same JVM dies later, and is removed again | The first removal was kept, so it never ended and nothing was decided |

**Cause.** The leader turned a peer's word of a removal into the state `gone`, which says that the JVM has stopped. A removal says only that the others take no more of its messages.

**Fix.** The leader never declares a node gone. A removal only lets it say `silent` after 3 s in place of 5 s. What a removal does show is now a fact about order, and travels in the batches:

- Each agent says, with its ties, from which peers it has parted and when (`Links`, `Notice.Parted`). A link ends at the quarantine or at the end of the local actor system. It does not end at the removal,
  since Pekko passes a leaving member's messages for 5 s more. A new handshake opens it again before any message can pass.
- A slice's owner reduces that to one bit for each node: whether it is still linked to a node whose pieces are missing.
- `Removals` calls a silent node cut off if some cluster has removed it, and every heard node of its group has had a clear bit since it fell silent. Its loss is then ignored for windows that begin later,
  and its incarnations are ordered before those that start later. Concurrency, `until` and its own triggers do not use this.

| Not chosen | Why |
|---|---|
| A time of removal in the ledger | A rejoin must be known before the slice that holds its first message is judged. The ledger is not in that order |
| One member's word | The other half of a split brain, or a client, may still talk to the node |
| Each pair's state in each partition | The square of the nodes, 60 times |
| Saying a parting once | A lost batch or a skip would leave a dead member counting for ever |

**Tests.** `RemovedNodeTest` and `SilenceTest`. `node-killed` now runs `nodes gone` once the node is silent, and exempts the three rules that any loss touches until then.

**Cost.** Availability: after a machine dies, concurrency clauses and windows that only `until` closes are unchecked on all nodes until an operator says that it is gone. A live client that has not
quarantined the dead member keeps order unchecked too. Agents of 0.2.0 say no partings, so with them every verdict that a dead member touches waits for the operator.
Formats: a new notice in batch format 3, a new remark, and more in a checkpoint.

**The journal was missed at first** (order-3, from the examination of these fixes). A cut-off member persisted a payment, a live one recovered it, and 20 correct releases of 20 were reported. The fix had relied on the
check for writers with no agent, which a busy system saturates. Now `preceded by` needs that check's proof, that all which the trigger's past recovered has a known writer, whenever a cut-off node could have written in the window
(`RemovedNodeTest.whatItMayHaveWrittenToTheJournalSinceCounts`). Those proofs are rationed, so on a busy persistent cluster some such triggers stay unchecked until `nodes gone`.

**Left.** A removed member can also read from a shared journal. What it does on reading what a live member persisted after the removal is not counted for a forward clause.

**`node-killed` still fails.** At its own load it was run only on four crowded cores, which were overloaded before the kill. At 20,000 messages a second and a bug rate of 1% it had no wrong verdict, and kept two of its four limits:
218 of 270,913 other triggers were unchecked, and 362 of 395 violations were reports. Only 156 of 166 planted violations after the removal were reports, and 2 of 5 in flight.
Two seconds after the removal, the only gaps left were of the three exempt rules and of the three that look back a minute with no `history`.

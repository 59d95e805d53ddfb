# tell-1: a webhook lost a gap that was first held back and then set aside

**Found by** the examination of the clients, by reading the cursors' code. [The fix of K9](K9-webhook-gives-up.md) left it.

**How it showed.** A receiver answered 500 to a gap that had been held back for 15 s, so the gap was set aside. The leader was killed and the receiver mended.
The gap was never posted, and nothing counted it as given up.

**Cause.** Each reason to wait had its own cursor, and cursors never go back. While the gap was held, the cursor for what is set aside passed it.
Once it was set aside, the cursor for held gaps passed it too.

**Fix.** A fourth cursor stays behind both kinds, and the next leader reads gaps from there.

**What was considered.** Holding the gaps' own cursor back is one line, but the ledger counts each deletion beyond that cursor as missed, so gaps that had been
delivered would be counted. Holding back the cursor for what is set aside would make each new leader repeat reports.

**Cost.** One more small ledger entry each time that a webhook's place moves.

**Tests.** `WebhookTest.theNextLeaderPostsAGapThatWasHeldBackAndThenSetAside`, seen failing, and `lab/finds/run tell-1`.

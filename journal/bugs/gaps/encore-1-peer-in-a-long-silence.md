# A peer gets no gap in a silence that outlasts the log (encore-1)

**Found by** the test of the fix of [ordeal-1](ordeal-1-peer-of-a-silent-node.md).

**How it showed.** The log kept two minutes, and a node's agent was paused for 145 s. Early in that time a peer with no agent joined it, broke a rule 20 times and left. The agent woke with all its records. No violation had a report or a gap. With a pause of 60 s, all had a gap.

**Cause.** Only a late pass states that peer's gap, in `GapBook.addLate`, and none reads time that has left the log. The silence's own gap stays, but names only the silent node. This was read from the code.

**Fix.** Now [the ledger keeps the peers](../../decisions/peers-in-the-ledger.md). The first batch of a silent node that names a peer opens a gap from that batch's time, and the one that says it went closes the gap there.

**The first try failed** on real processes, though the engine's test passed. It dated a peer's going by the start of its batch, and a paused agent makes one batch for the whole pause. It is now dated by the time at which the agent looked. A second fault hid behind that: a peer that was met and went in one entry opened no gap at all. `aPeerThatCameAndWentWhileTheAgentWasPausedIsAGapForThatPause` was seen failing on it.

**Cost.** That gap reaches a second beyond the peer on each side. Its reason names `nodes gone`, though it closes by itself.

**Tests.** `LastingLossTest.aPeerInASilenceThatOutlastsTheLogGetsItsGap`, which also has a peer that runs on, and `lab/finds/run encore-1`.

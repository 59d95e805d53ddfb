# A peer that was met and left in unread time ran on under no gap (core-4d-unread)

**Found by** reading the fix of [ordeal-1](ordeal-1-peer-of-a-silent-node.md).

**How it showed.** In the engine's test, a node met a peer with no agent and left its cluster, both during an overload that outlasted the log. The time after it had no gap.

**Cause.** Only slices that were read could tell of a peer.

**Fix and cost.** Now [the ledger keeps the peers](../../decisions/peers-in-the-ledger.md), whether or not the slice is read.

**Test.** `LastingLossTest.aPeerThatIsLeftBehindInTimeThatIsNeverReadStaysAGap`, which failed before. It was not run on real processes.

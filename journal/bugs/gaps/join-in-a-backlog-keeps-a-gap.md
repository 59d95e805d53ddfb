# A node that joined during a backlog kept a gap for good (G6)

**Found by** reading the journal. It showed in most floods as "joined while checking was behind".

**Cause.** A node's first batch says whether it ran unheard. The leader doubted that time whenever the partitions were too late to read that batch. But the intake reads it too, and states the true gap at once. The leader could not rely on that, since the intake did not wait for its write.

**Fix.** That batch is confirmed only once its gap is stored. The leader doubts only nodes that have no confirmed batch.

**Cost.** The first confirmation of a node that ran unheard waits for one write to the ledger.

**Test.** `LateNodesTest.aNodeThatJoinsDuringABacklogKeepsNoGapForThat`, which failed before. `SingleFaultsTest.aNodeThatJoinsInSkippedTime…` demanded the needless gap. Its node now holds its batches back, and the demands are the same.

# The roster was taken for all of history

The second examination of the operator's tools found upkeep-2. `retention --nodes` had deleted a JVM whose triggers were still open. When the checkpoints were then lost, 18 of 18 missed deadlines had no report
and no gap, and 18 races counted as held.

Four places asked the roster when the first node had joined, or whether any had run in some time: a pass that begins with no state, two kinds of gap, and the leader's gap. A search's earliest slice
came from it too.

The ledger now keeps the span in which deleted nodes ran (`ForgottenNodes`), and all five count it. A ledger of format 2 with a limit on nodes is taken to have deleted some at any earlier time. One whose limit
had been lifted again by the upgrade cannot be told from one that never had any.

The first fix passed its test and failed the script. After an outage of two hours the node was deleted at once, while `checkedThrough` still lay seconds after its start. A pass with no state then went back to
that start, as it does in a young cluster, and found the slices empty, since nobody was missed. Such a pass now never goes back over a deleted node, and a node's age counts from `checkedThrough`.

`SingleFaultsTest.lostCheckpointsAreALossThoughRetentionHasForgottenTheirNodes` shows it. A chain still names a deleted node by its number.

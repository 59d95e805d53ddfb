# A trial forgot a deleted node's loss

**Found by** a tester of these fixes.

**How it showed.** Once retention had deleted a node, five races in its loss went from unchecked to held.

**Cause.** A loss is worked out from the roster, which no longer had the node.

**Fix.** A trial begins after the last end of a deleted node, and says so.

**Test.** `RuleTrialTest.theTimeOfANodeThatRetentionHasDeletedIsNotJudged`.

**Cost.** If nodes are kept for less time than the archives, that older time cannot be tried. The ledger does not keep whether a deleted node had lost anything.

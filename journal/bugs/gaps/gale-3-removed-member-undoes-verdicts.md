# A removed member that returns with a loss undoes verdicts (gale-3)

**Found by** the test of random faults with wrong clocks, where a trigger that had read as healthy got a gap and a suspect 40 s later.

**How it showed.** A member's machine was frozen with its clocks, and its cluster removed it. Twenty orders on another node then held, with no gap. When the member thawed, all twenty got gaps and the count of held fell to 0, in 2 of 2 runs.
Nothing changed if its clocks had run on, or if it was ended by `nodes gone`.

**Cause.** `CutOffNodes` follows only nodes whose pieces are missing. The late pass has the returned batches, which count as a declared loss, so it no longer takes the member for cut off. This was read from the code.

**Fix.** A slice that a misdated batch covers names that node as absent, since none of its records is read. An absent node is followed like a silent one, so its peers' words keep it cut off. That is a new announcement in protocol 9.

**Cost.** While another node's clock is wrong, and for up to 5 s after, a removed member counts again, as it does after a lost batch.

**What went wrong.** A story took the new announcement for a loss with a cause, and so failed whenever a node's clock had been wrong in its time. `lab/finds/run skew-8` and `StoryTest.aStoryIsToldBesideANodeWhoseClockIsWrong` show it.
That test's first forms passed without the fix, since none of their misdated batches covered a whole slice. One gave a story with no events, which was the test's own mistake: a scene sends from the step that began last, so the other node's actor sent the event, and no rule named it. The present form was seen failing.

**Tests.** `RemovedNodeTest.itsReturnWithAWrongClockUndoesNoVerdict`, seen failing, and `lab/finds/run gale-3`.

## A loss that the member declares (gale-3-declared)

A member whose agent was paused can return with a loss of its own, such as a full buffer. That put those verdicts under a gap.

**The attempt** called a node absent if the batch that spans a slice declares all that time lost. It failed: the loss is in the first batch after the pause, and the long batch is the twenty-first.
That one shows only that something earlier reaches that far, which may be a record. A node with a later record must not count as cut off, since hand-offs take its entities to have ended there.

**What was left of it** was smaller than it looked. A late pass states no gap for a trigger that the first had decided, since the log may have dropped the records. But it still counted that trigger as unchecked, and its counts replace the first pass's.

**Fix.** It now counts as held, if the first pass had neither an unchecked nor a violated trigger of that rule, partition and second. Otherwise it stays counted as unchecked, with no gap.
Telling the late pass when the node was cut off would mend that too. But the returned records can show a hand-off from that node, through which a lost event is ordered after all.

**A second row.** The last slice of a silence can lack records that reach into the next. That gap had no incident, so the node's return was a row of its own (page-44). It is now a part of the silence.

# Retention deleted a new gap at once

Found as upkeep-4 by a second examination of the operator's tools.

**How it showed.** With `retention --gaps 1h`, a rule with a window of 3 h was edited. The gap for its open matches could be read for 0.1 s.

**Cause.** A gap's age was counted from its last trigger, which was two hours old.

**Fix.** The ledger stores when each gap last changed, and counts from the later of the two.

**Test.** `RetentionTest.aNewGapForOldTriggersStaysForTheWholeAge`. **Cost.** One number for each gap, in ledger format 3.

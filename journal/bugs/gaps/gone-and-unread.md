# Old records that a late pass could not read put healthy time in doubt

**Found by** the simulation's `Churn`, seed 220000000019. A late pass lacked pieces that the first pass had read a minute before.

**Cause.** Such a gap is cut to the triggers that may still be open. That went by the longest window of all rules, so one rule with no time limit kept it for every rule.

**Fix.** A closed gap leaves out each rule whose own triggers of that time were all settled.

**Test.** `LossTest.whatLateCheckingCannotReadAgainStaysCheckedForRulesWithShorterWindows`.

## A node that has gone since (gone-and-unread)

**Cause.** No gap of such a node was cut. A loss that lasts until its end must have a whole gap of its own, since other gaps are called checked on the strength of that. One slice's hole does not show whether it will last so long.

**Fix.** Both sides now use one boundary, `LastMoment`: 10 s before the node was last heard. An earlier hole is cut as a live node's is, and nothing is called checked on the strength of the part of a loss that lies before it.

**Test.** `LossTest.soItDoesIfItsNodeHasGoneSince`, which was expected to fail. `Churn` still does not demand that healthy time is spared.

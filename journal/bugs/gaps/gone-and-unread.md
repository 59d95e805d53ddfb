# Old records that a late pass could not read put healthy time in doubt

**Found by** the simulation's `Churn`, seed 220000000019. A late pass lacked pieces that the first pass had read a minute before.

**Cause.** Such a gap is cut to the triggers that may still be open. That went by the longest window of all rules, so one rule with no time limit kept it for every rule.

**Fix.** A closed gap leaves out each rule whose own triggers of that time were all settled.

**Test.** `LossTest.whatLateCheckingCannotReadAgainStaysCheckedForRulesWithShorterWindows`.

## What is left (gone-and-unread)

No gap of a node that has gone is cut. A loss that lasts until its end must have a whole gap of its own, since other gaps are called checked on the strength of that. One slice's hole does not show whether it will last so long.
That seed fails on this next, so `Churn` does not demand that healthy time is spared. The gap errs wide.

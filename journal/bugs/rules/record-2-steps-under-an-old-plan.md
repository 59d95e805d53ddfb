# Steps under an older plan counted as none (record-2)

**Found by** the examination of the core, record-2.

**How it showed.** A rule with a step window on a declared kind was applied while one agent was paused for 3 s. All 22 flows on that node gave a silent miss, and a false report of the negated clause.

**Cause.** Steps are found by their actor's kind and id, which records of an older plan may lack. A count asked for losses, but not whether every node had the rule.

**Fix.** A count is in doubt if some node read its time under an older plan. An idle node shows that only later, so open matches are then looked at again.
The absence of an event already asked this, and that covers `through`, `unless` and `until`.

**Tests.** `RuleChangeTest.stepsThatANodeTookBeforeItHadTheRuleAreNotTakenForNone`, seen failing, and `lab/finds/run record-2`.

**Cost.** A step window that opens before every node has its rule is unchecked, unless its event comes in time.

The second look also cures a lead of the same examination: an open `must not` got its gap only at its deadline, if the node that lacked the rule had been idle.
`RuleChangeTest.anOpenMatchIsFlaggedWhenAnIdleNodeTurnsOutToLackItsRule` fails without it.

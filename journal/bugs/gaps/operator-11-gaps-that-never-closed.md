# Gaps that never closed, or gave the wrong reason (operator-11, operator-12, K2)

**Found by** the examination of the operator's tools (operator-11 and operator-12), and by the audit's random faults (K2).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| operator-11 | A silence ended while all rules were off, and its gap stayed open | With no rule, nothing was stated, not even an end. The same held for a loss that a node declares | An open gap is closed under the rules that it has | `NodeGapsTest` |
| operator-12 | A gap that was open at the upgrade from 0.1.0 could not be closed | No engine knows ids of that form | The leader closes such gaps (`OldGaps`). A node that is still silent has a gap of the new form from the same start | `SilenceTest` |
| K2 | After a restart or a skip, gaps blamed a rule that was installed long ago | A key whose history began unseen looks back over the whole run, and the time before the rule was looked at first | A loss since the rule's installation is named first | `NarrowLossTest` |

A migration in the store was not chosen for operator-12: every monitor must close the gap at the same entry of the log, and with the same time.

**A regression.** `OldGaps` first closed every open gap that was no declared loss. Meanwhile the ledger had gained an open gap of its own, for a rule that is off, and that was closed after a second.
A test of the page showed it. It now closes only gaps of silent nodes (`SilenceTest.anyOtherOpenGapIsLeftAlone`).

**Cost.** While any gap is open that is no declared loss, the leader reads through the stored gaps once, 16 at a time. K2 changes reasons only, and no verdict.

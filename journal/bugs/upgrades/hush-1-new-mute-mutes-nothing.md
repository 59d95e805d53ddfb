# A mute on reports of 0.6.0 is accepted and mutes nothing (hush-1)

**Found by** the test of the fix to chore-4, which caused it.

**How it showed.** A group had one report of 0.6.0. After the upgrade its rule was switched off and on, and its file got a comment. `groups mute` then succeeded, and the group showed as muted. Its next report alerted, and the group showed as open. A mute, switch and comment that all came before the upgrade ended the same way.

**Cause.** Read from the code. The switch gives the clause a new time, and the comment gives the set one. `RuleClauses.asOldAs` then finds no clause as old as the report, and a mark with no candidates admits no new report.

**Fix.** `ClauseAges` stores the clauses and their ages once, before the first change of the rules in format 9. So nothing that is done after the upgrade can confuse them.
For earlier times, the set's history tells a switch from an edit: a clause whose time is no edit's is as old as the edit before it.
If an edit came between the report and that switch, the rule's own time shows whether the trigger stayed, and the report's wording whether the clause did. With no report left, that mute ends.

| Other option | Why not |
|---|---|
| A mark with no candidates admits any clause of its wording | That is chore-4 again |
| Only the rule's own time | It outlasts the change of one clause of two, and a mark whose reports are deleted has no wording to notice that |
| Compile the old texts | The ledger has no compiler, and an entry must do the same under every release |

**Cost.** One stored list. A wording does not show a changed `actor` declaration, which needed [a fix of its own](hush-1-declaration.md).

**Tests.** Four more orders in `QuietReportsTest.suchAMuteLastsAsLongAsItsClause`, seen failing, and `lab/finds/run hush-1`.

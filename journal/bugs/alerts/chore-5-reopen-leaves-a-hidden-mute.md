# `groups reopen` leaves a mute that no group shows (chore-5)

**Found by** the test of the operator's tools.

**How it showed.** A group was muted, the rule's two clauses were swapped, and the other clause got a report. `groups reopen` with the muted id said "Reopened", and the only group showed as open. The first clause's next report was muted.

**Cause.** Read from the code. `GroupMarks.mark` removes only the mark of the clause of the group's latest report, and not one that was made under this id. No group shows that mark until its clause has had another report, which is quiet.

**Fix.** `reopen` also ends every mark that was made under its id. `resolve` had the same hole, so that the return of a bug which was thought fixed stayed quiet. It now ends the mutes under its id. Only entries of format 8 do this.
A second `mute` keeps the first, since muting one bug must not make another page.

**Cost.** If two clauses were muted under one id, one `reopen` ends both.

**Tests.** `QuietReportsTest.aMuteIsEndedUnderItsOwnIdThoughAnotherClauseHasThatNumber`, seen failing for both commands, and `lab/finds/run chore-5`.

# api-1: a mute passed to another clause

**Found by** the test of the clients.

**How it showed.** "No Weigh before Ship", clause 1, was muted. That clause was deleted, so "Pay before Ship" became clause 1. Its next 5 reports were all `muted`.

**Cause.** A mark was found by its group's id, which hashes the rule's name, the clause's number and the chain's shape. All clauses share the trigger, so only the number told two of them apart.

**Fix.** A report carries its clause's fingerprint, which is what decides whether an edit keeps the clause. A mark stores that of its group's latest report, and holds for reports with the same fingerprint and shape.
A mark from 0.6.0 has none. It goes by the number until the next edit, and then takes the fingerprint of the clause that had that number.

| Other option | Why not |
|---|---|
| Put the fingerprint into the group's id | Every group would split at the upgrade, and ids in tickets would go stale |
| End a mark at an edit that puts another clause at its number | A mere reordering would end it. And a group that is muted after the edit, for its old reports, would silence the new clause |
| Let the ledger look up a report's clause by its number | A report can be on its way, or checked late, while the numbers change |

**Cost.** One more field in each report. A mute now also ends when its own clause is changed, as by a longer window.

**What stays.** Reports of two clauses that had one number and one shape are still listed as one group. A mute that had already passed to another clause under 0.6.0 stays with that one.

**Tests.** Five in `QuietReportsTest`, from `aMuteFollowsItsClauseAndPassesToNoOther` on. All five failed before the fix.

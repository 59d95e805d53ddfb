# Testing that an edit changes no alert

**Problem.** Several bugs took a clause's number, its spelling or a rule's present set for what a mute or a report was about. Each had a test of its own example only.

| Option | Verdict |
|---|---|
| A unit test of the ledger | It cannot see stories or webhooks, and cannot be run on a release |
| Two clusters with the same traffic, of which one is edited | Twice the cost, and reports' ids differ between them |
| One cluster, with the same three orders after each edit | Chosen, as `lab/finds/run edits` |

The edits swap two clauses, change the layout, add another set and move the rule to a new set. After each, the calls to the webhook, the counts, the metric and the stories must be those of the first round.
A move is a removal and an installation, so the earlier stories then keep only their violations.

Release 0.6.0 fails 10 of the 40 checks. The present code fails none.

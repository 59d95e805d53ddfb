# api-4: a rule that moved to another set lost its waiting alerts

**Found by** the test of the clients.

**How it showed.** A set's receiver answered 503 while one of its rules was moved. Of 11 reports, 10 reached no webhook, and none was counted as given up.

**Cause.** `Audience` looked up the rule's present set when the feed was read. The old set's webhook then passed over the reports, and the new set's had passed them long before.

**Fix.** `RuleTags` keeps when the rule changed its set. A report, suspect or gap belongs to the set that had the rule at its own time, and a gap across a move to both.
That is exact for reports, since a rule that moves starts afresh, and has no trigger from before.

Storing the set with each item was the other option. But a report of the old rule can be stored after the move, and would get the wrong set.

**Cost.** A field in ledger format 7. Moves that 0.6.0 made were not noted, and are not known.

**Test.** `AddedWebhooksTest.aRuleThatMovesLeavesItsNewsWithTheSetOfThatTime`, which failed before the fix.

# api-13: a promoted rule's open gap was not posted

**Found by** the test of the clients, api-13.

**How it showed.** A node was silent when a shadow rule was promoted. The set's webhook got nothing in 40 s, while one that was added afterwards got the gap.

**Cause.** The webhook had passed the gap over, and a promotion gave it no new place in the feed.

**Fix.** An edit that lets a rule alert somebody new, by a promotion or a move to another set, moves its unended gaps to the feed's end. That includes closed gaps that end in the future.

**Considered and dropped.** Holding the webhook's cursor behind each open gap that it passes over: a rule that is off for months would make every new leader repeat months of gaps. Reading all gaps at each such edit: a lasting overload can store very many, and the ledger applies nothing else meanwhile.

**Cost.** An index of unended gaps in the ledger. The first such edit reads every stored gap once, to fill it. A webhook that already had the gap gets it again.

**Test.** `QuietReportsTest.aPromotionMovesTheGapsThatStillLastToTheFeedsEnd`, seen failing, and `lab/finds/run api-13`.

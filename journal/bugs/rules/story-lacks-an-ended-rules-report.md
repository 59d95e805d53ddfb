# A story lacked the report of a rule that had ended

**Found by** a reading of the fix of api-11.

**How it showed.** An actor's story had no verdict on a violating event, once the rule was removed and had 1,000 later reports.

**Cause.** An ended rule's patterns are not kept, so `FormerRules` looked among the reports with the story's key, and the rule's latest 1,000.

**Fix.** It reads all of that rule's reports and suspects from the story's first event on, a page at a time.

| Narrower search | Fault |
|---|---|
| By the index of actors | A thread's events have no actor, and a busy actor is in every chain |
| Up to the last event plus the rule's reach | The ledger forgets an old version's clauses |
| By each value of the story's events | A report may bind no value |

**Cost.** Such a story takes time in proportion to those reports. It holds only a page, gives way to checking, and ends when nobody asks for it.

**Test.** `StoryTest.aRemovedRuleShowsItsReportHoweverManyCameLater`, seen failing.

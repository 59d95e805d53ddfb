# Two commands deny a stored report (api-11)

**Found by** the test of the API and the commands.

**How it showed.** `reports --group` with the first 8 digits found nothing. After `off rule`, the story of a reported order said that none of its events was a trigger.

**Cause.** Only the routes that mark a group widened a cut id. A story knew only the rules that are on now.

**Fix.** The ledger's reader widens the id, so suspects, groups and deletions get it too, and refuses an ambiguous one. `FormerRules` adds the reports and suspects of clauses that have ended, and a note names those rules and the ones that were off.

**Cost.** Two more searches of reports, and two of suspects, for each rule that ended since the events. An ended rule's patterns are not kept, so a report that lacks the story's key is found only among that rule's latest 1,000.

**Test.** `SearchTest.theFirstDigitsOfAGroupsIdFindItsReports`, `StoryTest.aRemovedRuleStillShowsItsReport`; `lab/finds/run api-11`.

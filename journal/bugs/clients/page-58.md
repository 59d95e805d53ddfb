# page-58: figures that were not of what was shown

**Found by** a tester, in Chromium.

**How it showed.** A trial's result stayed unmarked after an edit. A filtered group had the whole group's pace. A proposal said "not in 4 of 1444 cases" above "3080 triggers, 7 violated".

**Cause.** Nothing compared the form with the result. The pace ignored the search. The first figure is of the flows that were mined, and the second of a trial on all of that time.

**Fix.** The result is marked once the form differs. A group has no pace if a search picks only some of it, in the command too. The sentence says that its cases are those that were read.

**Tests.** In `web/test/keeping.js`: "a trial's result is marked after an edit, and is there after Back". In `page.test.js`: "a search has its own groups and total". In `traffic.test.js`: "a suggested race has its chain". And `LinksTest`.

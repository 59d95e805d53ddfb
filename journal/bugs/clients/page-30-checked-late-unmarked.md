# page-30: gaps that were checked late looked unchecked

**Found by** the test of the web page.

**How it showed.** The chart, the list and a search by key said "unchecked" where `gaps` said "checked late".

**Cause.** Only a gap's own screen read `checkedLate`.

**Fix.** All three mark it. Plain "Checked late" needs every key range done, with no trigger or suspect left. A gap that lists keys does not say which ranges hold them, so its mark gives the number of ranges that are done, and has another colour.

**Test.** "the chart, the list and a search mark what was checked late, and no more" in `web/test/lists.js`, seen failing.

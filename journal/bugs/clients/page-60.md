# page-60: the page lost a reader's work

**Found by** a tester, in Chromium.

**How it showed.** A rule that was being typed was lost on the move to another monitor. Results, proposals and the catalog's filter were lost on Back. "Edit and try it" in a new tab was empty.

**Cause.** The draft was in one tab's storage for one origin, and results were in no place at all.

**Fix.** The draft goes along with the other fields, the filter and a proposal's text are in the address, and the history's entries name the last ten results.

**Tests.** In `web/test/keeping.js`: "a rule that is being typed goes along to another monitor", "proposals are there after Back, show no backtick, and open in a new tab", and those of page-58 and page-59.

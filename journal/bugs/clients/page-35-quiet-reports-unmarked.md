# page-35: quiet reports looked like those that alerted

**Found by** the test of the web page.

**How it showed.** A shadow rule's reports, and a muted group's, had no mark in the list.

**Cause.** Only a report's own screen read `triage`.

**Fix.** Each row has it as a badge.

**Test.** "a list marks the reports that alerted nobody" in `web/test/lists.js`, seen failing.

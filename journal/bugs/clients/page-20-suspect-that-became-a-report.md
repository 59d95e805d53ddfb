# page-20 and page-41: the page went on showing what was no longer there

**Found by** the test of the web page.

**How it showed.** A suspect that had become a report was still shown as "Not a report" (page-20). A deleted report stayed until an export failed (page-41).

**Cause.** The suspect's screen asked only for a suspect, and kept its last picture when that failed. A report's screen stopped asking a minute after the verdict.

**Fix.** A suspect that is gone is sought among the reports. A settled report is asked for again when the totals change. What is in neither place is hidden, with a notice.

**Test.** "a suspect that becomes a report is shown as one, until that is deleted" in `web/test/live.js`, seen failing.

# page-26: "All events of" a key with an old report found none

**Found by** the test of the web page.

**How it showed.** The link under a report that was over 10 minutes old gave "No events of key".

**Cause.** It asked for the usual last 10 minutes.

**Fix.** It begins 10 minutes before the earliest report that is listed. It does not ask for all records, which can be a day of archive; the story offers that.

**Test.** "a key's events reach back to its old report, and from there to all records" in `web/test/story.js`, seen failing.

# page-32: one open incident counted as several open gaps

**Found by** the test of the web page.

**How it showed.** "8 open gaps" stood above one open row. `status` and the metric agreed with the badge.

**Cause.** The ledger counted `gaps` by incident, but `openGaps` by part.

**Fix.** From format 8 it marks each open part under its incident, and leaves all but one out of the count. A list in the head would be simpler, but is written with every entry.

**Cost.** One more read for each statement of a gap. A part that was open before the upgrade counts by itself until it next changes.

**Test.** `OpenGapsTest`, seen failing. The page only prints that number, which "the timeline leads to a gap" in `web/test/page.test.js` checks.

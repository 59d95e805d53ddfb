# A restore paged for old reports, and could hide a new one

**Found by** a reading of the alerts.

**How it showed.** In `promtool`, a count that a restore took from 9 to 5 fired all three alerts on reports and suspects. And if new reports brought it back to 9 before the next scrape, nothing fired.

**Cause.** `increase()` takes any fall for a reset to 0, and so the 5 for new reports. From the counts alone, a restore to 5 and a restore to 4 with one new report are the same.

**Fix.** The ledger notes when each of those counts last rose, and `/metrics` states the age. An alert fires if that is under 5 minutes, and ignores `increase()` if it is over 6.

| Other option | Why not |
|---|---|
| Count only a rise above the window's lowest value | It loses the page for a report that comes before the first scrape |
| Set the counts to 0 in a restore | 1 before it and 1 after it would page nobody |
| Use the time of the rule's latest report, which was stored already | A muted report renews it |

**Cost.** Up to three more series for each rule that has had a report or a suspect, and three times in its meter, from format 8 on.

**Tests.** Two cases in `alerts.test.yml`, from "a restore that lowers the counts pages nobody" on, and `MetricsTest.aCountThatHasRisenHasAnAge`. All were seen failing. It has not been run with a real restore and a real Prometheus.

# api-14: a posted suspect got no end if its report was quiet

**Found by** the test of the clients, api-14.

**How it showed.** A webhook got a suspect. The rule became a shadow, the suspect became a report, and the webhook never heard. The same held for every suspect of a muted group that proved true.

**Cause.** A report took its suspect's place in the feed, and was then judged by the rule's present tags and its group's mark alone.

**Fix.** A suspect from a time in which its rule alerted becomes a report that alerts. If a mark makes the report quiet, the webhook gets its id in `confirmed`.

**Considered and dropped.** Posting a muted report in `reports` would page for a muted bug. Listing it in `cleared` would tell receivers that it was no violation.

**Cost.** One more field in a call, and one more read for each new report.

**Test.** `QuietReportsTest.aSuspectThatHasAlertedBecomesAReportThatAlerts` and `WebhookTest.aSuspectThatBecomesAQuietReportGetsItsEnd`, both seen failing, and `lab/finds/run api-14`.

# clients-4: a reported violation never paged

**Found by** the examination of the clients, clients-4.

**How it showed.** Twenty open triggers lay under a short gap, and their forbidden events came later. Twenty reports were stored, the counts said
0 violated and 20 unchecked, and a real Prometheus with the shipped alerts never paged.

**Cause.** A trigger was counted under its first verdict only, and the alerts looked at those counts and not at what was stored. The same held for a report
after a flood, and for one that an edit of its rule overtook before the next scrape.

**Fix.** There are two parts.

1. The ledger counts each report when it first stores it, under its rule's name, and the alerts rest on that: `causeline_reported_total`. An edit does not
   reset it, and it outlives its rule by a day.
2. A report moves its trigger from the unchecked to the violated, so `status` is right too.

The alerts' second branch asked whether the series had existed five minutes before. After failed scrapes that paged again for an old report, and a report
that came during a longer break in the scrapes never paged. It now compares with the last value that was seen before those five minutes.

**What was considered.** Letting `verdicts_total{verdict="violated"}` count reports would have needed no new `alerts.yml`. But a concurrent pair is two
triggers and one report, so the metric would have changed its meaning.

**Cost.** Users must install the new `alerts.yml`. Counters no longer start again at an edit, so `RuleIdle` needed the gauge `rule_triggered`.

**Tests.** `TakeoverTest.aTriggerUnderAGapThatIsThenReportedCountsAsViolated`, seen failing; `MetricsTest`, `CountsTest`, `alerts.test.yml`, and
`lab/finds/run clients-4`.

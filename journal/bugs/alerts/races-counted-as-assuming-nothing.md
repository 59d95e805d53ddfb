# Races were counted as assuming nothing

**How it showed.** A report with `noRootBetween` names the assumption `no outside order`, and can be false if a handler reads a table. Yet it raised `reported_total{assumes="nothing"}`, since that label also decided what pages.

**Fix.** The label has a third value, `little`, for reports that assume something and still page. The example alert selects both, each series by itself, so that the larger count cannot hide a rise of the smaller.

| Option | Why not |
|---|---|
| Count them as `something` | Most true races are such reports, and would no longer page |
| Rename the label to `pages` | Every alert of a user's own would stop without a sign. Now it misses only the races until it is changed, which the changelog says |

Counts from before 0.8.0 stay under `nothing`.

**Tests.** `MetricsTest`, and `deploy/prometheus/alerts.test.yml`.

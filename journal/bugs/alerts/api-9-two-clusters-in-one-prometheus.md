# api-9, libs-5: one cluster silenced another's alerts

**Found by** the tests of the clients and of the deployment, each with a real Prometheus that scraped two clusters.

**How it showed.** A rule was a shadow in the trial cluster. Production's violation of it paged nobody. With all of production's monitors dead for 90 s, no alert was even pending.

**Cause.** No expression in `alerts.yml` grouped or joined by `job`. So one cluster's shadow label, ready monitor or live node spoke for all.

**Fix.** Every aggregation and join has `job`. `absent` cannot be grouped, so the rule `causeline:cluster` remembers which jobs are clusters.

| To know a dead cluster | Why not |
|---|---|
| `up == 0` for any job | It pages for other programs' jobs |
| `up` for jobs named like `causeline` | It guesses from a name, and a PodMonitor with no pods has no `up` at all |
| Any job that showed `causeline_ready` within a day | Alone, the page would end by itself after a day |

The rule takes the last, and then keeps a job for as long as it has targets. The price is that a retired cluster pages for a day. A second cluster that has never been scraped is not known.

**Tests.** The last two cases of `deploy/prometheus/alerts.test.yml`. Before the fix, none of their expected alerts fired.

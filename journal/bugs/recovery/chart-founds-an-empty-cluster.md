# The chart could found an empty cluster again

**Found by** a review of the known bugs.

**How it showed.** With `helm template`, as deployment tools use it, every rendering counts as an install. So the Job that runs `monitors init` came with each, and monitors whose volumes came up empty would start afresh without their reports.

**Cause.** `monitors.init` was on by default.

**Fix.** It is off, and the manual sets it on the command line of the first install.

**Test.** `lab/deploy/chart.py`. **Cost.** A first install needs `--set monitors.init=true`.

## chart-changes-a-version

A tester found that the chart turned the option `version: 2.10` into `2.1`. YAML has lost the text by the time that the chart sees it, so the schema now refuses a `version` or `service` that is not in quotes. The same script tests it.

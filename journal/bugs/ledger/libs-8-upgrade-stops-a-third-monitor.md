# libs-8: with two monitors down, `helm upgrade` stopped a third

**Found by** the test of the libraries' failures.

**How it showed.** Kubernetes deleted the pod of monitor 4 while monitors 0 and 1 were not ready.

**Cause.** With parallel pods, a rolling update waits only for those with higher numbers. No disruption budget binds it.

**Fix.** The StatefulSet is updated `OnDelete`. The manual restarts the monitors by evictions, which the budget does bind.

Refusing the upgrade by Helm's `lookup` was weighed. It misses a fault during the ten minutes of a rollout, `kubectl rollout restart`, and tools that only render the chart.

The first attempt set `rollingUpdate: null` in the chart. The find passed, but an upgrade from 0.6.0's chart failed: Helm's server-side apply leaves the partition that Kubernetes had filled in.
So the chart now names the one command that removes it.

**Cost.** An upgrade no longer restarts the monitors by itself, and the first one needs that command.

**Tests.** `lab/finds/run libs-8`, and `lab/deploy/chart.py`. The upgrade from 0.6.0's chart and the manual's loop were run once against a real API server: no pod went with two down, and one with all ready.

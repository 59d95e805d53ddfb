# tell-9: two voters that could not write passed for up

**Found by** the examination of the clients, tell-9.

**How it showed.** Every write of two voters failed, and they left the ledger. The others' `status` had no warning, `monitors_up` was 5, and no alert fired in 150 s.

**Cause.** Both went only by whether a monitor's heartbeats come.

**Fix.** Each monitor has the figure `takesPart`, from what its heartbeat already said. `monitors_up` counts only those that do, so `MonitorDown` fires, and `status` names the others in its warning.

**Not chosen.** An alert on `ready`, which a removed monitor that is still scraped would fire for ever. And `steady` stays true on the others, as when the two are down: it is Kubernetes's readiness probe, and one bad disk must not make every monitor unready.

**Tests.** `MetricsTest.aMonitorThatRunsAndTakesNoPartIsNotUp`, and `lab/finds/run tell-9`.

**Cost.** The warning also shows for the seconds in which a monitor starts.

# The checks of an upgrade from 0.7.0

Neither `lab/check upgrade` nor `pekko-upgrade` had passed whole. These runs were on crowded cores, with `MEMORY=1500m`.

| Check | Commit | Load average | Result |
|---|---|---|---|
| `upgrade` | debb4629 | Up to about 60 | Passed. After the upgrade, 1,056 of 1,105 and then 1,110 of 1,111 violations were reports |
| `pekko-upgrade` | debb4629 | The same | Passed, with 187 of 196 and then all 370 |
| `upgrade` | Just before c71e922e | About 70 | **Failed** on time alone. Its watcher made its file 19 s after the outage's gap had ended, and saw the gaps later than is allowed. Nothing was false or missed |

The last run is no verdict on the monitors, since the check counts the start of `up` and of its watcher against them. It wants a run on quiet cores.
Both checks have since been made stricter. The figures of the first two runs meet the new limits on reports.

## Gaps for classes that the old JVMs had

**A wrong guess.** We took these for a race between the first verdicts and the leader's search of the catalog, and had begun to design a migration.
In the failed run the catalog was empty: the simulator of 0.7.0 tells of no names, so nothing showed that its classes had existed. Real agents do tell them.
`pekko-upgrade` now demands that there is no such gap, and has not been run since. So the race is not ruled out.

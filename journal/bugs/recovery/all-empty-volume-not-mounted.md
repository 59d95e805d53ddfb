# all-empty: monitors took a volume that was not mounted for an empty disk

**Found by** reading the manual's limits.

**How it showed.** A monitor that started before its volume was mounted founded a new cluster, and served without its reports.

**Cause.** A folder with no data was taken as proof that there is none.

**Fix.** A monitor with no ledger refuses to start if `/etc/fstab` names a mount point above its folder that is not mounted. Its supervisor starts it again.

**Cost.** A stale line in that file stops a new monitor, with a message that names the mount point.

**Tests.** `MountsTest`, and `lab/finds/run unmounted-volume`.

## Where nothing names the volume

That was [thought to have no fix](../../decisions/losses-with-no-fix.md), since a first start looks the same. It does to the monitors, but not to the operator.
So a new cluster now takes the operator's word: `monitors init`, or a file `init` in one data folder. The word lapses as soon as that monitor meets any data, so it cannot lie in wait for a later outage.

| Option | Outcome |
|---|---|
| A flag of `monitor` | It stays in the unit's file, and then protects nothing |
| No word for one monitor on loopback | The find is exactly that |
| A Helm hook after the install | `helm install --wait` runs it only once the monitors are ready, which they never become. The chart has a plain Job, rendered only at an install |
| The admin's credential for that Job | It would have to be a secret in the cluster. A monitor's credential may call this one path instead |

**Cost.** One more command at a first installation. With `helm template`, every rendering counts as an install, so `monitors.init` must be turned off by hand.

**Tests.** `RecoveryTest.monitorsThatAllLackTheirDataFoundNoClusterUnlessTheyAreToldTo`, `lab/deploy/chart.py` and `lab/finds/run all-empty`.
The finds' harness leaves the file for each monitor that starts empty, which is what earlier releases did by themselves. `all-empty` switches that off for its second start.

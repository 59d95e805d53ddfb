# all-empty: monitors took a volume that was not mounted for an empty disk

**Found by** reading the manual's limits.

**How it showed.** A monitor that started before its volume was mounted founded a new cluster, and served without its reports.

**Cause.** A folder with no data was taken as proof that there is none.

**Fix.** A monitor with no ledger refuses to start if `/etc/fstab` names a mount point above its folder that is not mounted. Its supervisor starts it again.

**Cost.** A stale line in that file stops a new monitor, with a message that names the mount point.

**What is left.** Where nothing names the volume, as in a container, [no fix is possible](../../decisions/losses-with-no-fix.md). `all-empty` shows that.

**Tests.** `MountsTest`, and `lab/finds/run unmounted-volume`.

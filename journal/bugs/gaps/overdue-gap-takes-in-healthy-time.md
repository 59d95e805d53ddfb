# The overdue gap can take in time that had read as healthy (open)

**Found by** the simulation's `TAKEOVER_BEHIND`, seed 1, with the patch that [leaves a replay behind](../../decisions/what-the-surges-measured.md#who-goes-first). It has not been seen without that.

**How it showed.** A trigger that `checkedThrough` had passed over 10 s before, with no gap, came under the open overdue gap.

**Cause,** by our reading. That gap names only the partitions that are late, and has one start for all. When a further partition becomes late, it is added to the same part, whose start may be far older than that partition's progress.
It takes partitions that stand over 10 s apart, which the patch makes usual. The gap errs wide, and hides nothing.

**Not fixed.** Partitions that become late afterwards need a part of their own.

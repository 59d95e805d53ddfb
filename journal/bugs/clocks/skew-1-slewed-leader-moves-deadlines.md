# One monitor's slewed clock moves every deadline (skew-1)

**Found by** a reading of `ClusterClock`, and a run with a slewed leader.

**How it showed.** The leader's clock ran fast by one part in 12 for 36 s, which is chrony's greatest pace by default. Twenty releases came 28.7 s after their payments, under `within 30s`.
There were 20 false reports and 20 silent misses, with no gap, in 2 of 2 runs. With another monitor slewed there were none.

**Cause.** Cluster time is the leader's monotonic clock. `ClusterClock.measure` and `MeasuredClock.sample` follow it, and state only their distance from it, a few milliseconds.
Four monitors and every agent see that its pace is wrong, but nothing outvotes it or adds the drift to a window's error.

**State.** Open. `lab/finds/run skew-1` shows it, with `lab/finds/skew/skew-1-slewed-leader-moves-deadlines.py`.

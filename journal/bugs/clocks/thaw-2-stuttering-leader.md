# Many brief freezes of the leader set the cluster's time back (thaw-2)

**Found by** the test of the fixes to clocks and stored records.

**How it showed.** The leader's machine was frozen 30 times for 60 ms, and cluster time lost 1.14 s. With freezes of 150 ms it lost 1.28 s. Releases that came 16.3 s after their payments, under `within 16s`, gave 20 false reports and 20 silent misses in both runs. With a frozen follower it lost nothing.

**Cause.** Read from the code, and not proved. [gale-2](gale-2-frozen-leader-sets-time-back.md)'s fix catches up only to a peer's time less its error, and begins only at 30 ms. Followers take the rest for a correction, so the rests add up.

**State.** Open. `lab/finds/run thaw-2` shows it.

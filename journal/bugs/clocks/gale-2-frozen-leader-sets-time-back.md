# A leader that is frozen briefly sets the cluster's time back (gale-2)

**Found by** the test of random faults with wrong clocks. After the leader was frozen for 0.5 s, cluster time stayed 0.5 s behind.

**How it showed.** The leader's machine stood still with its clocks for 0.8 s, between twenty payments and their releases 6.3 s later. Under `within 6s` all counted as held, and the negated clause had 20 false reports, in 2 of 2 runs.
With a frozen follower no verdict was wrong, but the healthy node got a `clock-wrong` gap.

**Cause.** The freeze is too short for an election. `PaceVote.hear` drops a step that no slew explains, even if all peers show it, and the followers take the leader's reading in `ClusterClock.measure`.
The agent's clock error covers only the moment of the step, so two events on either side of it are compared as if both times were exact. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run gale-2` shows it.

# A leader that is frozen briefly sets the cluster's time back (gale-2)

**Found by** the test of random faults with wrong clocks. After the leader was frozen for 0.5 s, cluster time stayed 0.5 s behind.

**How it showed.** The leader's machine stood still with its clocks for 0.8 s, between twenty payments and their releases 6.3 s later. Under `within 6s` all counted as held, and the negated clause had 20 false reports, in 2 of 2 runs.
With a frozen follower no verdict was wrong, but the healthy node got a `clock-wrong` gap.

**Cause.** The freeze is too short for an election. `PaceVote.hear` drops a step that no slew explains, even if all peers show it, and the followers take the leader's reading in `ClusterClock.measure`.
The agent's clock error covers only the moment of the step, so two events on either side of it are compared as if both times were exact. This was read from the code.

**Fix.** A monotonic clock can stand still, but does not leap. So a monitor catches up with two peers that lately agreed with it, and whose times are now over 30 ms ahead (`FreezeVote`).
A follower holds out for 1 s against such a step back of the leader, so that it can be that witness, and meanwhile tells its agents the step as its error.

| Other option | Why not |
|---|---|
| Count the step in `PaceVote` | Heartbeats queue up in a freeze, so it comes as many small steps, and some pass for a slew. A time to catch up with can be taken twice without harm |
| Follow one peer | One faulty clock would move all |
| Demand a majority | Three monitors on one paused host would still set the time back |

The first form still lost 42 ms in the test's model. The leader had caught up only with the last queued heartbeat, and a follower took that for a small correction. It now states 300 ms of error for 1 s, and the model ends within 5 ms.

**Tests.** `FrozenMonitorsTest`, whose six freezes fail with the threshold out of reach, and `lab/finds/run gale-2`.

**Cost.** That second of error. No message has changed.

**What stays.** A freeze of under 30 ms is left to the vote on the pace. An agent of the frozen monitor can still get one stale answer, and so a short `clock-wrong` gap.

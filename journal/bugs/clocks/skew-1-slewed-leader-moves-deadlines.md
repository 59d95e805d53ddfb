# One monitor's slewed clock moves every deadline (skew-1)

**Found by** a reading of `ClusterClock`, and a run with a slewed leader.

**How it showed.** The leader's clock ran fast by one part in 12 for 36 s, which is chrony's greatest pace by default. Twenty releases came 28.7 s after their payments, under `within 30s`.
There were 20 false reports and 20 silent misses, with no gap, in 2 of 2 runs. With another monitor slewed there were none.

**Cause.** Cluster time is the leader's monotonic clock. `ClusterClock.measure` and `MeasuredClock.sample` follow it, and state only their distance from it, a few milliseconds.
Four monitors and every agent see that its pace is wrong, but nothing outvotes it or adds the drift to a window's error.

**Fix.** Each monitor compares its monotonic clock with every peer's, from the times that heartbeats already carry. The leader moves cluster time by what the median clock has gained on it,
and states what it has moved in about the last second as its error. [The decision](../../decisions/pace-of-cluster-time.md) has the numbers.

The same reading showed a second mistake. A peer adds the time for which it has held a heartbeat to its echo, by its own clock. A fast one's echo lay in the future, and `Peers.heard` then took that peer for dead.

**Tests.** `ClusterClockTest.keepsThePaceOfMostClocksWhileEachIsSlewedInTurn`, `PeersTest.aPeerWhoseClockRunsFastIsLive`, and `lab/finds/run skew-1`.

**Cost.** While the leader is slewed by one part in 12, all clocks state about 90 ms more error. No message has changed.

## With one or two monitors (skew-1b, skew-1c)

**How it showed.** They cannot outvote a clock. The same run gave 20 false reports and 20 silent misses, with one monitor and with two.

**Fix.** An agent already sees a slew, but took it for its own. With fewer than three monitors it now states all that its offset has moved in that slew as its error, until 10 s after the slew ends.
To have the second monitor state it would do nothing for a single one, and would lose all nodes' records when only the follower is slewed.

**Tests.** `MeasuredClockTest.aSlewIsAnErrorAsAWholeUnlessTheMonitorsVoteOnTheirPace`, and `lab/finds/run skew-1b skew-1c`.

**Cost.** In such a cluster, a node whose own clock is slewed quickly by over 500 ms has a gap for the rest of that slew.

**What remains (skew-1-two).** Which of two clocks is right [cannot be told](../../decisions/what-clocks-cannot-tell.md), so the pace stays wrong. A slew that the node's clock shares does not show at all.
One that lies wholly between two events is in neither's error. `lab/finds/run skew-1-two` demands the right pace, and is expected to fail.

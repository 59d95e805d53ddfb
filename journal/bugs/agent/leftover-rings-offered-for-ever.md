# Agents offered leftover rings every two seconds, for ever (leftover-rings-offered-for-ever)

**Found by** [a run of the latency benchmark](../../decisions/the-agents-time.md), in which the agents' processes took 3.7% of a core.

**Cause.** Another benchmark had left rings behind, and all stand-ins for the monitors have one cluster id. The stand-in welcomed each dead node under a new number, which is an error of the protocol.
That counts as an outage, in which a finder tries again every two seconds. Real clusters have ids of their own, so there it takes a monitor that fails only that node.

**Fix.** While the monitors confirm the finder's own batches, the pause doubles, up to a minute. In an outage it stays at two seconds, so a dead node's records still arrive soon after it.

**Tests.** `DeadNodeSearchTest.aFinderAsksEverLessOftenOnlyWhileItsOwnNodeIsServed`, seen failing. The benchmark was not repeated beside leftover rings.

**Cost.** None.

# One frozen monitor misdates the nodes that it serves (tide-2)

**Found by** the test of faults under load, against the promises.

**How it showed.** One monitor of five was frozen for 0.3 s with its clocks, and then heard no peer for a second. About 30 of 150 correct flows between two nodes were reported under `within 150ms`, in 2 of 2 runs.

**Cause.** Until it hears its peers, that monitor gives its old time as exact. The agent followed it back, and stated an error only while its own clock stood still to let that time catch up.

**Fix.** After a step back that no slew explains, a node states the step as its error for 2.5 s, or until the time is back. A monitor that hears no majority turns its agents away after 1.2 s, and one that hears them catches up.
To let a monitor answer only once its peers have confirmed its time would delay every batch by a round of heartbeats.

**Tests.** `PingsTest.oneMonitorsStepBackIsInDoubtUntilItsPeersMustHaveBeenHeard`, seen failing, and `lab/finds/run tide-2`, whose flows are now close calls.

**Cost.** After [a freeze of all monitors](thaw-3-all-monitors-frozen.md), the nodes' error lasts those 2.5 s. Above 500 ms that is a `clock-wrong` gap.

## What remains

**tide-2-shared.** A node that shared its monitor's freeze sees no step, and both are wrong until that monitor hears its peers.

**tide-2-gap.** The node's clock was right, but it gets a `clock-wrong` gap if the step is over 500 ms. One stale answer is enough, as [gale-2](gale-2-frozen-leader-sets-time-back.md) showed. If the monitor stays stale for 300 ms, the node also tells of a [standstill](../../decisions/standstills.md) that never was.
To avoid both, the agent would have to keep its time and ask a second monitor. That was not built.

Both were fixed later, by bounding times from [both sides](../../decisions/times-bounded-from-both-sides.md).

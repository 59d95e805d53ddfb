# The recorder's clock

Time windows need one time across nodes, and one node's wrong or stepped wall clock must not drag the rest. So the agent never
reads a wall clock. Its time is `System.nanoTime()` plus an offset that it measures against its monitor a few times a second.

**An interval, not an estimate.** A round trip proves that the offset lies between two bounds, whatever the delays were. The
clock intersects all such intervals, widens the result by 500 parts per million as time passes (the most that ntpd changes a
clock's pace), and uses the middle. We did not try averaging or a best-of-N filter: neither gives a bound, and a verdict near
a deadline needs one. With the intersection a slow round trip costs nothing, which matters because pings queue behind batches.
`ClusterClockTest` checks the bound over 20,000 lopsided round trips at drifts of -490, 0 and +490 parts per million.

**It never falls.** A watermark that has been sent cannot be taken back. When the offset drops, time stands at a floor until
it catches up, and the amount held back counts as error. 
**A clock that stood still.** A frozen machine resumes with its monotonic clock where it was, and learns of that only at the next pong.
The first release stated the jump as the error of the batch after that pong. The batches before it had left with stale times and a small
error: 5 of 8 pauses gave 57 false reports under `within 50ms`.

| Option | Verdict |
|---|---|
| A batch leaves only after a later ping is answered, and takes any jump as its error | Built. It costs one round trip of delay, and ten pings a second where there were four |
| Hold the watermark back until a pong confirms it | The stale records would still leave, and a verdict of "held" need not wait for a watermark |
| Drop the unconfirmed batches | Every small jump, as after a restart of all monitors, would lose a whole outage's records |
| Compare with the wall clock | A hypervisor's pause can hold both clocks |

A freeze shorter than the round trip stays unseen. So does one whose batches reach a spool file unconfirmed and are sent by another JVM.

**Slews.** We had taken 500 parts per million for the kernel's limit. Chrony may slew by one part in 12. Always allowing for that would add
17 ms of error for each 100 ms between pings, on every node. So agents and monitors allow for it only for 10 s after a measurement has
disagreed by an amount that a slew could explain. That first disagreement is charged as a jump. A slewed leader
[is outvoted](pace-of-cluster-time.md).

**Two mistakes.** A stamp from [too far ahead](../bugs/clocks/record-3-pushed-clock.md) is treated as unknown. To avoid a second reading of the clock, that check
first compared the stamp with the floor. A profile showed the second reading anyway wherever no monitor answered, because the
floor moved only with pings. The first fix raised the floor at every batch. That moved the clock of a stalled thread, and the
watermark test caught it. The recent time is now a field of its own.

## One wrong wall clock at a restart

When no monitor knows the cluster's time, something must start it. That was the leader's own wall clock. The simulation stepped all
wall clocks together, and never across a restart of all five. Two half hours on separate machines did not show the flaw either: the
stepped machine has to win the election. In the third it did. Cluster time leapt an hour and stayed there, the running agents stated
the leap as clock error, and minutes later nearly every trigger still lay in a gap.

| Option | Verdict |
|---|---|
| The median of all members' wall clocks, sent with the heartbeats | Built. Two wrong clocks of five change nothing, as with two crashes |
| Carry on from the time that the ledger stored last | The outage would have no length, but the agents' clocks ran through it |
| Ask the returning agents | It would survive five wrong clocks, but lets one application node set the time unless they vote too. Not built |

If three or more wall clocks were changed since the cluster first started, a restart of all five still moves its time. What follows a
leap forward was seen once, as above. A leap backward was not tried.

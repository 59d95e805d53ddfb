# A freeze of all monitors stretches the windows that span it (thaw-3)

**Found by** the test of the fixes to clocks and stored records.

**How it showed.** All five monitors stood still with their clocks for 0.8 s, as on one virtual machine, while the application ran on. Releases that came 6.3 s after their payments, under `within 6s`, gave 20 false reports in 2 of 2 runs, and 20 silent misses in one. With clocks that ran on, all verdicts were right.

**Cause.** No monitor is left as a witness. The agent sees the step and states it as its error, but only for that moment. Events on either side are compared as if both times were exact, as in [gale-2](gale-2-frozen-leader-sets-time-back.md).

**Fix.** The agent tells of a [standstill](../../decisions/standstills.md), and two events on either side may have been that much further apart. A deadline that this could have passed is a `close-call`.

**Tests.** `StandstillTest`, seen failing, `PingsTest`, and `lab/finds/run thaw-3`, where the 40 triggers are now unchecked.

**Cost.** After a step back of its monitor's time, a node's batches wait for about 0.4 s. Checkpoints have format 16, and the monitors' protocol is 10.

**What remains (thaw-3-unseen).** A node must see the step as one that no slew explains, which is over a tenth of the time since its last answer. One that was cut off for long does not.
Cluster time is not made up either, so a deadline that spans the freeze is reported that much later, and the times in reports stay behind.

The first part was fixed later, with the bounds from [both sides](../../decisions/times-bounded-from-both-sides.md). The second is an assumption.

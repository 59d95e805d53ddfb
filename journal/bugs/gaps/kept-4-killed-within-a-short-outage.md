# kept-4: a JVM that lives and is killed within a short outage left no gap

**Found by** reading the [fix of operator-7](operator-4-unheard-time.md).

**How it shows.** The monitors are down for under 10 s. A JVM starts, breaks a rule, and is killed together with its agent's process. There is no report and no gap.

**Cause.** An outage of under 10 s is no gap, since an agent's process outwaits it. One that is killed cannot.

**Why it stayed open.** Such a JVM has sent nothing, and its files go with its container. So the monitors see exactly what they see in the same outage with no such JVM, and can only give a gap in both cases or in neither.
The simulation's `RESTART` requires that this outage has none. To choose otherwise, lower `UnheardTime.OUTAGE_MICROS`: every restart of a majority would then be a gap.

**Fix.** [Every outage is a gap for the JVMs that had not joined](../../decisions/outage-gaps.md).

**Test.** `lab/finds/run kept-4`.

# noted-4: earlier events lost with two bad disks, not seen again

**Found by** [random faults](../../decisions/audit-of-0.5.0.md) on 0.2.0, once. Some keys' earlier events were lost when one disk was wiped and another put back, 40 s after the monitors had been starved.

**The check.** `lab/finds/run noted-4` does that to five real monitors under a light load. They are paused for nine tenths of 30 s. In one run, every violation around the fault was reported, and no gap said that a key's events were lost.

The first case was never traced, so this shows no cause. A large state, whose checkpoints are put off for longer, was not tried.

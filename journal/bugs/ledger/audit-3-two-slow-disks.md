# audit-3: `checkedThrough` was 10.1 s old with two slow disks (open)

**Found by** the examination that checks records against the promises, once in [half an hour of random faults](../../decisions/audit-of-0.5.0.md#random-faults-on-one-machine).

**How it showed.** Two monitors had slow disks, and the lead passed from one of them to the other. No violation was told late.

**Cause.** Not traced, and no fix was tried. It may be of a kind with [K11](../gaps/K11-slack-of-the-leaders-gap.md), since no gap is stored while the lead changes.

**Test.** None of its own. `lab/audit/run take` with `schedule 5006007` takes the same steps, but was run only once.

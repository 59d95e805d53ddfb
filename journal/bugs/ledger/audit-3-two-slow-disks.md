# audit-3: `checkedThrough` was 10.1 s old with two slow disks

**Found by** the examination that checks records against the promises, once in [half an hour of random faults](../../decisions/audit-of-0.5.0.md#random-faults-on-one-machine).

**How it showed.** Two monitors had slow disks, and the lead passed from one of them to the other. No violation was told late.

**Cause.** Not traced. At that time the leader had to write the gap, so none was stored while the lead changed, as in [K11](../gaps/K11-slack-of-the-leaders-gap.md).

**Fix.** None of its own. [Any monitor now shows that gap](../../decisions/the-overdue-gap.md) without the ledger.

**Test.** `two-slow-disks` allows two monitors two syncs a second, and then kills the one that led. In its one run `checkedThrough` was at most 7.7 s old, so the gap was not needed.
It was not run on the release that failed. `OverloadTest.aStallOfAllDisksShowsTheGapInTime` has the longer stall. `lab/audit/run take` with `schedule 5006007` takes the first steps again, and was not repeated.

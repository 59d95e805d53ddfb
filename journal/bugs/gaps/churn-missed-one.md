# One violation had neither a report nor a gap, under three lost machines (open)

**Found by** `fleet-churn` with machines' deaths, once, on a machine with a load average of about 130. The build had [both patches](../../decisions/what-the-surges-measured.md#who-goes-first) that were then left out.

**How it showed.** `verify` counted 1 of 583 violations as missed. The script keeps no details, so it is not known whether it had no gap, or one that said it was checked late.

**Tried.** Two more runs were starved so hard that all lay under gaps, and missed nothing. Further ones did not finish. Two on three cores at 8824003f, which has neither patch, missed nothing and left 20 and 23% of the violations without a report. It may be [the miss that was seen before](fleet-reopened-match-under-a-checked-gap.md), whose cause was never confirmed.
The archive's [ruling out of slices](../../decisions/takeovers-in-a-burst.md#indexes-after-a-takeover) was new in that build. Reading it again showed no fault.

**Next.** Run the script with its folder kept, on cores that are short but let the simulator hold its rate.

In the same sitting, `fleet-dead-node` left 24% of the triggers unchecked where it allows 3%, and `fleet-long-window` 99% of its worst rule's where it allows 5%. Both had machines' deaths, for which [no sound cure is known](../../decisions/killed-containers.md). Neither had a wrong answer.

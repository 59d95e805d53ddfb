# One violation had neither a report nor a gap, under three lost machines (open)

**Found by** `fleet-churn` with machines' deaths, once, on a machine with a load average of about 130. The build had [both patches](../../decisions/what-the-surges-measured.md#who-goes-first) that were then left out.

**How it showed.** `verify` counted 1 of 583 violations as missed. The script keeps no details, so it is not known whether it had no gap, or one that said it was checked late.

**Tried.** Two more runs were starved so hard that all lay under gaps, and missed nothing. Further ones did not finish. Two on three cores at 8824003f, which has neither patch, missed nothing and left 20 and 23% of the violations without a report. It may be [the miss that was seen before](fleet-reopened-match-under-a-checked-gap.md), whose cause was never confirmed.
The archive's [ruling out of slices](../../decisions/takeovers-in-a-burst.md#indexes-after-a-takeover) was new in that build. Reading it again showed no fault.

**Next.** Run the script with its folder kept, on cores that are short but let the simulator hold its rate.

In the same sitting, `fleet-dead-node` left 24% of the triggers unchecked where it allows 3%, and `fleet-long-window` 99% of its worst rule's where it allows 5%. Both had machines' deaths, for which [no sound cure is known](../../decisions/killed-containers.md). Neither had a wrong answer.

## A miss of that shape, found by reading

A replay or a late pass meets triggers that have long had their gap, and drops those. For a trigger with a suspect, it dropped all that lay over a second before the stored progress: a suspect's window has closed, so the earlier owner must have judged it.
But a window of steps gets its suspect while it is still open, as soon as a loss spoils its count and enough steps are seen. So:

1. The first owner has a match of `within 5 steps or 30s` open, with no doubt and no gap.
2. The next owner's replay has a doubt that the first had not, such as a piece that it lacks. Its first word of that trigger comes with a suspect, and is dropped.
3. The trigger counts as flagged, and so is never flagged again. It has no report and no gap.

A late pass usually follows and says the same again, which hid this. Starved monitors have no time for one.
That fits the run: it had losses, starved monitors, and `paid-release`, whose windows stay open. **It is not proved that this was its cause.**

**Fix.** If it is the pass's first word of that trigger, only the suspect is dropped. The gap is then held to the same test as any other.

**Test.** `OpenMatchInAReplayTest`. The simulation's rules count no steps, so it could not have found this.

**Read, with no fault found:** two owners at once, gaps that are stated again after they were called checked, a stale oldest open match just after a late pass, and the lacks of a node that is declared gone.

## The simulation's `Churn`

It loses up to three machines for good, under faults that overlap with no limit, and demands only that no answer is wrong or missing.
Two of its first 21 seeds had a "silent miss, ahead of the ledger", and both were the oracle's. A match had a stored gap, and was broken only while the ledger stalled. The oracle then looked only at the overdue gap. It now also takes a stored gap that stands.

With the fix, one more run of the script on four crowded cores missed none of 592 violations, and left 21% without a report.

## Seven more runs

They had machines' deaths and seeds 1 to 7, on four shared cores, and a failing run would have kept its folder. **None of 4,093 violations was missed,** and nothing was false or late.

| Runs | Triggers under a gap | Violations with no report |
|---|---|---|
| Four of the script as it is, at 1baca5574 | 16 to 59% | 21 to 25% |
| Three without `--old-acks`, on the tree that became a44062d02 | 11 to 12% | 12 to 15% |

A lost machine puts the open matches of the two long rules under its gap, so we did not get that share lower. The miss did not come back, and its cause is still not proved.

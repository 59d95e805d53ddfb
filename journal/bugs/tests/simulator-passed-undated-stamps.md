# The simulator's stamps gave false reports (fixed)

**Found by** the audit's `restored`: 5 false reports of `paid-release-express`, all in the second in which the nodes joined anew.
Each chain ended at a receive whose past was unknown, and yet `must be caused by` was broken.

## The cause

A node that is not recording gives its messages [an unknown past with the date 0](../../decisions/dated-pasts.md), and a recorder raises that to the time when it began to record.
That is right only within one JVM, so the agent calls `Recorder.forPeer` on each stamp that leaves. The simulator did not.
A receiver that had joined a moment earlier thus dated the past before the shipment's history began, and the monitors rightly ruled it out.

The first guess was `Absence.knowsAllCauses`, since only that relation failed. It is sound for true dates.

## The fix

The simulator calls `forPeer` too. The product is unchanged.

| 4 simulated nodes at 2,000 messages a second, one of them off for 6 s | Violations | Reported | False |
|---|---|---|---|
| Before | 82 | 53 | 12 |
| After | 82 | 53 | 0 |

`lab/check switches` takes the same steps at a higher rate. It is not part of CI.

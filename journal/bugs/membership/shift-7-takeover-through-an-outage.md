# shift-7: a partition started empty though its checkpoints were on intact disks

**Found by** the examination of the operator's tools, shift-7.

**How it showed.** A monitor was replaced. Just as its successor got the vote, three others were killed, and started again with their disks.
One partition got the gap "no monitor had kept these keys' earlier events", and its open matches were gone.

**Cause.** A takeover that finds no recent checkpoint waits 3 s for missing monitors. That counted from its beginning, through the outage.
A monitor reads its checkpoints only once the ledger is back, so at that moment the wait was over, and none of the three had told what it had.

**Fix.** `Absentees` decides how long to wait.

| Case | Now |
|---|---|
| The cluster does not work | That time is not counted. Nor is it in the wait for a checkpoint that is ahead of this monitor's view |
| A member goes missing late in the wait | The 3 s begin again |
| A member is heard, but is still reading its disk | It is awaited |
| A disk hangs, or a member comes and goes | The wait ends after 30 s |

**Tests.** `TakeoverTest`, whose four cases of returning disks failed without the fix. `lab/finds/run shift-7` passed its five tries with `PORT=12500`.
That proves little: on the same crowded cores 0.4.0 passed too, though it had failed at the examination's first try in two runs.

**Cost.** If no running monitor has a recent checkpoint and one hangs as it starts, that partition waits 30 s, not 3, and lies under the leader's gap meanwhile. A takeover that finds a recent checkpoint waits no longer than before.

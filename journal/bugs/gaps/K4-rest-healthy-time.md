# Triggers that had read as healthy got a gap later (K4, the rest)

**Found by** the audit's random faults, which had 41 gaps that reached too far behind `checkedThrough`. Nobody had traced them.

**How it was reproduced.** The simulation had no edits of the rules. `PassedTimeTest` draws them during silences, overloads, takeovers and outages. Seven of its first 16 seeds had such gaps, 74 in all.

| Cause | Did the trigger read as healthy? | Fix |
|---|---|---|
| A new owner flagged every trigger of an ended clause that **any** checkpoint of its chain had open, though most had held up to a minute earlier | Yes | The gap of the rule's end has all that was open then, from the earlier owner or from this one. The old way remains only if the ledger has dropped the versions that say when rules ended |
| An owner that still knew the clause flagged the last checkpoint's matches in its replay | Yes | The same |
| A node that had been cut off during an edit widened the gap that all nodes share for that edit, by up to a second | Yes | News that may have come late gets a gap of that node's own |
| Word that a node ran an old plan let **all** its gaps of that turn reach back, as for a piece that a power loss had taken from a slice that was judged long before | Yes | Only the gap about the plan is exempt |
| After three or more disks had lost records, a replay or its late pass showed suspects for triggers that the earlier owner had decided | Yes | Neither shows one for what that owner had settled, unless the trigger's own node was silent |
| An engine that had stood still flagged a rule's end that the leader's gap had covered | No | It leaves out what was settled by the time that readers have been told |

No gap is cut in the ledger, and none that a trigger needs is left out: the oracle still fails a silent miss after every write.

**Wrong guess.** A late pass beside a lost node states gaps by key for old time, to show its suspects. In the first 16 seeds each of those triggers had a gap already, so that was taken for no cause.
Seed 44 and the simulation's `TakeoverTest` then showed the fifth row.

**Tests.** The simulation's oracle now fails, in every scenario, a gap over an old trigger that had none. `PassedTimeTest` failed on seeds 1, 16, 35 and 44.
It spares a late join, and the gap that stands for a write which the ledger cannot read: that has no trigger to date it by.
`RuleChangeTest.aTakeoverGivesNoGapToWhatHeldBeforeItsRuleWasRemoved` has the first two causes. The audit's two runs were not repeated.

## What is left (K4-repeated)

Those gaps of a late pass still reach further behind `checkedThrough` than the audit allows, and so does the gap of a node that returns with an old plan. They put nothing new in doubt.
Dropping them would drop the suspects. Adding the suspects to the older gap would make one gap hold thousands, and a gap is read whole.

Seed 11 of `PassedTimeTest` has 40 or more such gaps. Many show a suspect, some only list a key, and four are for a rule's end. Two attempts failed:

| Attempt | Result |
|---|---|
| A late pass's doubt beside a loss no longer counts as news | The test still failed |
| A late pass states nothing for a trigger that was settled by the time that is covered | 20 such gaps were left. We did not trace which pass states them |

Neither changed a finding in 300 random cases with lost machines, so that test does not show what they would cost. A trigger that a late pass cannot decide needs a gap of its own, once its old one is called checked. Neither was kept.

# left-too-high: an incident's count exceeds the rules' own (open)

**Found by** the find pause-is-one-row, in both of two runs on a crowded machine.

**How it showed.** A dead node's row said that 1,451 triggers were left, and the rules counted 1,449 as unchecked. Two rules had one too many each.
In both runs a violation's chain could not be fetched in time just as the paused node returned. It was checked late, but its gap was a third row.

**Cause.** By our reading, `TriggerLifecycle` moves a flagged trigger to held or violated in `Counts` (`decideUnchecked`), and leaves it in `UncheckedTimes`. That errs high, never low.
The slow search's gap is not filed under the silence, probably since no loss is to blame for it.

**Not fixed**, since the same counts decide `checkedLate` and whether a late pass may keep an earlier verdict. Taking one off needs a run of the property test and the simulation.

**Test.** left-too-high is the same script with neither excused.

# K12: a flood of violations put the other rules under gaps

**Found by** the audit's `flood`. The examination of overload wrote the script.

**How it showed.** One rule was broken 4,000 times a second. The monitors skipped, the leader flagged every rule, and some violations were told late.

**Causes.**

| Cause | Now |
|---|---|
| The flood went by its own monitor's lag. The leader goes by the ledger, where progress waits behind the reports | It goes by both |
| It held slices back until the monitor was 3 s late, and did so again as soon as that had passed | It gives way at 2 s. Until it has been over for 10 s, it gets only the time that is left |
| Each monitor could begin 400 chains before it had stored one, and any number within one slice | 100, and at most 1,000 beyond its room |
| Late passes' chains were not counted | They share the same room |
| Cold monitors were 5 s late before the flood had reached 300 a second, which was always allowed | A clause whose chains take a third of the judging thread [gives way](stress-3-costly-rule.md) like any costly one |

We had expected the ledger to be the whole cause. With only the first four changes the script failed as before, in its first 15 s, when the compilers had two fifths of the cores.

**Test.** `FloodTest.aFloodGivesWayWhileTheLedgerIsLateThoughItsMonitorIsNot`, and `lab/finds/run K12`.

**Cost.** A flooding rule gets its gap sooner, and on monitors with little to spare fewer of its violations become reports.

**What the fix broke at first.** Every waiting key counted against the room, flood or not. So a hundred ordinary searches would have stopped late checking for good. They now count only in a flood
(`FloodTest.searchesThatGiveNoReportLeaveRoomForLateChecking`).

**Still open (K12-flood).** The audit's `flood` meets monitors that are 15 s old with the full load at once. On 8 cores, shared with the load, the rule gave way after 3 s.
Even so one monitor fell 7.6 s behind, and the other rules lay under gaps for the first 17 s, though none did later. No core was idle, and judging had a fifth of them. What took its time after the rule had given way was not profiled.

The scenario's recorder cannot follow so many reports, so that run was stopped during late checking.

## The profile

We expected the rule's gaps, with their thousands of keys, to be what still costs time after it has given way. They are not. These are shares of five monitors' processor time in the load's first 13 s, by async-profiler:

| Where | Share |
|---|---|
| The two compilers | 33% |
| Judging all 21 rules | 25% |
| Of that, making or refusing reports | 5% |
| Storing reports | 4% |
| Storing gaps | 1% |
| Linking | 6% |
| The HTTP API, for the audit's own reads | 6% |

The leader's gap for all rules opens once `checkedThrough` is 5 to 7.5 s old. With no flood at all, the same cold start took it to 5.4 s in `no-majority`.
So cheaper gaps would not close this, and nothing was changed. It needs quicker cold monitors.

# Starved monitors dropped a live one, and moved partitions for a minute

**Found** by the simulation's new scenario `STARVED`, and in a run of `burst-goodput` at 2.5 times the capacity.

**How it showed.** The scenario stalls every thread of each monitor for up to 3 s at a time, under more judging than they can do. In its first form, 2 of about 20 seeds dropped a live monitor, and one lowered a share.
On real monitors one was dropped 6 s into the burst. It came back with a third of a share, which it raised six times. Each partition that moved fell behind the others, until they stood 9 s of the burst apart.
The backlog had not drained 79 s after the burst.

**The causes.** A backlog of under 8 s bought an unheard monitor only half a second, and only if the others were saturated at that moment. But they soon wait for its slices, and then look idle.
For the same reason, a monitor that had stalled for a second looked slow beside them.

**The fix** is under Staffing and Shares in [A monitor's own lateness](../../decisions/own-lateness.md). The wait goes by the backlog from before the silence, so a healthy cluster takes over as soon as ever.

**Figures** are with [burst-goodput](burst-goodput.md).

**Tests.** `StaffingTest.overloadedMonitorsWaitForASilentOneAsLongAsTheyWereBehind`, `OwnShareTest.othersThatCannotKeepPace...`, and `STARVED` in `SimulationTest`, which fails 2 of 9 seeds without the fix and passed 30 with it.
The scenario's long stalls begin after 5 s. In its first form one came before there was any backlog, and nothing tells that from a death.

# Shares by measured speed

## The problem

Every verdict waits for every worker. In 0.7.0 all had equal shares, and the leader took out one that was much slower. With two of five at half speed and a load of 0.7, 33% of the violations were reported in time:
lag grew while the fast ones had time to spare, and taking one slow monitor out gave the other more to do. Three classes decided that, by five kinds of strain and about twenty thresholds.

## The design

Each monitor sets its own share, in twelfths, and says it in its heartbeats. Every slice and partition has a fixed order of the monitors, and a fixed ticket for each of them. It falls to the first whose share exceeds its ticket.

| Choice | Why | Rejected |
|---|---|---|
| The share is in heartbeats | It needs no leader and no write, so it works while the ledger is slow. Monitors may disagree for a moment, as they always could | A table in the ledger |
| A slice stays among its three holders | No piece moves, and a share can change at any time | Weighted holders |
| A new share holds for slices from the first that nobody has asked for | What is linked stays where it is, and so do the questions about it. Heartbeats carry the last eight changes | At once: the slow monitor would go on linking what had been asked of it, for nothing |
| One share for both halves | A slow machine is slow at both | Two shares. Linking is only a fifth of a small monitor's time, so passing on slices alone is not enough |
| It is lowered on evidence that adds up: 0.6 s more work than the others' median, beyond 20% of noise | See below | |

`SlowWorkers`, `LagTrend` and the strains are gone. The leader takes out only monitors that are dead, cut off or unable.

## Three controllers that failed

| Controller | What happened |
|---|---|
| Lower it when this monitor is saturated and needs 1.4 times the others' time, over 2 s | In the simulation's even backlog, two seconds hold four slices of random size. Equal monitors chased that noise down to shares of 3 and 5, and the backlog never drained |
| Compare costs: the time for a record linked, and for a second of a partition judged | It passed the simulation. On real processes, after two deaths, the three survivors held 46, 4 and 4 partitions, then 0, 7 and 10, with 32 changes in 40 s. A restore or a relinked slice is time with no counted work, so each move made the next monitor look slow |
| Lower it only after 1.5 s at over 90%, beside others under 65% | Nothing moved in an overload, which is right. But a monitor at half speed also waits for the others now and then, so it took 13 s and 28 s to be found, and the gap opened |

The fourth, which adds up evidence, passed `half-speed` at a load that the monitors could carry. But after two deaths it still moved shares [in all six runs](what-the-surges-measured.md#two-killed).
Of three monitors, the lower median of the other two is the idler one, and a frontier that stands still makes the need look endless. So now it goes by the true median, halves a share at most, and waits 30 s after the workers have changed. None of that holds beside idle monitors.
The upper median was too blunt: with two slow monitors it is the busiest fast one, and the second slow one was found after 32 s.

Shares could also collapse for good. When two very slow monitors recovered just as two others died, the three survivors wandered between 0 and 8 parts, and each that was left with the most got nearly all the work. Now all go back to full shares when none has one.

I had thought of a move as cheap. In one profile, restoring the 24 partitions of two dead monitors cost as much as judging them for several seconds. So the rule that mattered is that nothing moves unless the others have room.

## A race that it uncovered

In a cluster's first second a partition has no checkpoint yet. If it moved then, and its old owner's last heartbeat only said that it awaited it, the new owner began empty and called the counts inexact. It now waits for a monitor that awaits the partition too.
Seeds 40 and 52 of the simulation showed it, once an extra waking had changed their dice.

## Coming back, and who counts as idle

| Seen | Cause | Now |
|---|---|---|
| On real machines, a monitor whose host took 70% of its cores went 33, 50, 100, 25, 0, 33, 83, 100, 0% within 70 s | A raised share takes seconds to arrive and to show in the load, so the next raise went by the old share's load | Beside busy monitors, one that has been slow gains two twelfths at a time, 4 s apart at least |
| In the simulation, two at half speed drifted from 6 parts to 9, and once to 12 | A raise aimed at the others' load with no margin, and a lull was enough | It aims 10 points below them |
| After two deaths, a saturated survivor went to 33% and then 0 | The other two only waited for it, and so passed for idle | They are idle only if they were also nearly so when checking was last in time |
| After a restart of all five, two came 2 s after the rest and joined with a third of a share. Partitions then moved six times | A joiner was taken for colder than the rest | It joins in full if it has seen all the others start |
| Beside idle monitors, a very slow one kept two twelfths, and a replay waited 3 s more for its old slices. Seed 9 of the simulation had a gap at one commit, probably for that | The share was just what it could carry | Under a third, it takes none |
| Two that slowed down 15 s after a start kept their shares for 15 s more (slow-after-takeover) | The 30 s after a regrouping were fixed | They end after 7.5 s of real work in time |

Over nine simulated runs with two at half speed, the greatest lag was 4.0 to 6.2 s without the margin, and 3.7 to 5.7 s with it. The other changes have tests, and no measurement of their own.
A partition still moves before its new owner has caught up.

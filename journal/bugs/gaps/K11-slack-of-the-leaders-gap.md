# The leader's gap had no room for an election

K11 came from the audit, and the examination of overload found its three causes. When the leader was killed in a burst, `checkedThrough` got 10.5 and 12.9 s old, and 18 and 220 violations were told late.

| Cause | Fix |
|---|---|
| The gap was due at 8.5 s, and an election alone takes over 1 s | It is due at 7.5 s while most workers are saturated or one has lately skipped, and at 6 s if the leader has also been starved of processor time |
| It waited behind the leader's own reports, and no new one was begun until it was stored | `Ledger.flag` stores the gap and its time in one command, which overtakes the queue. Up to eight may be out |
| The leader stopped flagging when the ledger was slow, and took 5 s of that for an outage | While monitors are skipping it flags regardless |

## What was tried

Flagging at 6 s under any overload was the plan. The simulation's `BURST` demands that 15% of a burst's triggers lie under no gap. At 7.5 s none of 16 seeds failed that, and at 7 or 6.5 s, five did.
I blamed the gap's margin of 0.5 s for the clocks, but with 20 ms, 10 of 24 seeds still failed at 6 s. The unflagged stretch between two skips is simply that short.

So 6 s applies only where elections are slow too, on a starved leader. The simulation's exchange thread takes no time, so `BURST` never starves it, and **does not measure this cost**:
starved monitors leave more of a burst under gaps than before. What lies under the leader's gap is still checked and reported.

## Results, and what is left

With the first and third fixes alone, on cores that a build was using too, the script gave 10.1 s and 38 late. With all three, on quiet cores, it gave 9.6 s and none.
`SingleFaultsTest.theLeadersDeathUnderOverloadMakesNoAnswerLate` and the ledger's `OutboxTest.theLeadersGapOvertakesAFloodOfReports` show the first two fixes. The third has no test of its own.

A later run told 3 violations late. Two more passed, with 9.4 s and 9.8 s at worst. In the second, the election took 2.0 s, the new leader's first writes 1.5 s more,
and a reader waited 4.5 s in all, from a gap that was 6.1 s old.

| Cause | Fix |
|---|---|
| 4 s of slack is less than a starved leader's death takes | Once the gap has opened at 6 s, it stays 4.5 s behind at most, until 10 s after checking was last that late |
| An election of over 5 s counted as an outage, and the gap stopped for 8.5 s more. `checkedThrough` got 15 s old | A gap that was open goes on at once |

The case with an election of 5 s in `theLeadersDeathUnderOverloadMakesNoAnswerLate` shows both, and was seen failing.

**Cost.** Starved monitors have up to 1.5 s more of each checked stretch under the leader's gap. A run that had no gap still has none.

**Still open.** The script ran twice more, on a machine whose other cores were overloaded. One run took 8.4 s at worst, of which the leader's death was 4.2 s.
The other told 12 violations late, by up to 11.7 s. Its monitors had pauses of the collector of up to 1.7 s, and its logs were not kept.

Before the gap first opens the slack is 4 s on a starved leader, 2.5 s under other overload and 1.5 s with no sign of it. A longer election just then makes answers late,
as `lab/finds/run K11-before-the-gap` shows. Opening it sooner would put gaps in runs that only warm up or take over, which get over 5 s behind on two cores.

## Why the rest stays

No gap can be stored while there is no leader. So the gap must be ahead by the whole election before the leader dies, and whatever its lead, a longer election exists.

| Change | Why it was not made |
|---|---|
| Open the gap by 5.5 s under any overload, as `K11-before-the-gap` needs | `BURST` already failed at 7 s, as above |
| Let a new leader flag before its view is fresh | It saves one write, and nothing of the election. A leader that resumes from a pause would flag what has been checked |
| Elect sooner | The timeout is 1 to 1.4 s, and a starved monitor's collector pauses for up to 1.7 s. There would be more elections |

The last two were judged from the code, and not run. [Disks that all stall](../ledger/load-2-leader-waits-for-a-read.md) meet the same limit.

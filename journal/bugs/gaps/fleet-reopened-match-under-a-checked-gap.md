# fleet-reopened: a match that a late pass had opened could lose its only gap

**Found by** `fleet-churn`, which missed 7 violations in one run on starved cores. That run's log is lost, so it is not known that these were its causes.

**How it showed.** In the simulation, a violation had no report, and its only gap said that late checking had left nothing.

**Causes.** A late pass calls a gap checked while some of its matches are still open. That is true only for as long as somebody answers for those matches.

1. The partition moved before its next checkpoint. The new owner lacked the matches until its own late pass ended, and vouched for the present meanwhile. If that pass never ended, the miss was for good.
2. The findings took 8 to 15 s to be stored, and checking stalled. The leader's gap went by the oldest open match that the ledger had known before, so it began after the new ones.

**Fixes.**

1. A partition that is restored with a late check still to do states new gaps for what it lacks, as far as those windows may be open (`LostLatePass`). Its gaps by key get ids of their own too, since a repeated gap would keep its `checkedLate`.
2. A gap is called checked only once the ledger has the oldest open match, and the partition has passed the leader's gap.

| Not chosen | Why |
|---|---|
| Call a gap checked once three monitors have the next checkpoint | A restore may take an older one, if a peer is mute or a disk is damaged |
| Call it checked once all its matches have closed | One match of a day would hold it back for a day |
| Take `checkedLate` away at a takeover | Settled time would be in doubt again, and the old owner may still be at work |

**Cost.** A takeover during late checking gives further parts of the same gaps. Those in place of a list of keys cover the whole key range for that time, until they are checked late.

**Wrong guesses.** Four more runs of `fleet-churn`, on one core, on two and beside busy loops, missed nothing. The verifier reads gaps before reports, so late checking cannot mislead it. Its clock was about 30 ms off on one core, within its tolerance.
Nor did 94 random seeds with long flows miss anything, since the fault must come within seconds of the late pass's end. The causes were found by reading.

**Also fixed.** One of those seeds gave a gap to a trigger that had read as healthy. When a silence ended, its gap was widened at its start by the clocks' present error. `PassedTime` hid that unless some rule had no time limit. The start now stays.

**Test.** `LongFlowsTest`. The simulation had no window that looks forward for more than 2 s, so no match outlived a late pass.

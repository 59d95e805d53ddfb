# load-2: while a rule was off, the leader waited for the ledger at every tick

**Found by** the examination of faults under load, load-2.

**How it showed.** With one rule off and all disks stalling, the leader had 7 internal errors, and `checkedThrough` was 20.6 s old with no gap.

**Cause.** The search for gaps that 0.1.0 left open ran whenever a gap was open that is no loss, as that of a rule which is off. It read through Raft on the exchange thread, for up to 3 s.
Its failure then skipped the leader's gap and the heartbeats.

**Fix.** It reads on another thread, and ends for good once it has seen all gaps.

**Tests.** `SilenceTest.theGapsAreReadOnceAndOnAnotherThread`, and `lab/finds/run load-2`: no internal error, and `checkedThrough` at most 8.6 s old when it was read.

**Cost.** None.

## Disks that all stall (load-2s)

**How it shows.** All five disks are frozen for 2.5 s in every 3.5 s. In `lab/finds/run load-2s`, 14 of 62 violations were told late, up to 16.2 s after they were settled, and none was missed.
`checkedThrough` got 12.9 s old. With no stalls, on the same crowded cores, the longest wait was 1.2 s. An earlier run had 24 late, at up to 20.5 s.

**It breaks the 10 seconds**, since the monitors are up and in touch. `checkedThrough` keeps its promise: it stops, and shows the delay.

**Cause,** from the code and `status`. A gap is a write like any other. It is due with 1.5 s left, and one stall is longer. A stall also outlasts the election timeout, so the ledger loses its leader, and the votes wait for the disks too.
If the ledger stands still for 5 s, `Outages` takes that for an outage, and gives checking 8.5 s anew.

**Fix.** We had thought that a gap must be ahead by two stalls before the first begins. But the leader's [open gap](../../decisions/open-gap-under-overload.md) needs only one write, and the first stall leaves time for it.
Once the ledger has stood still for 0.6 s, each monitor syncs one byte (`DiskProbe`), and says in its heartbeat if that takes 1.2 s. When three say so, the leader opens the gap at a lag of 3 s.

A first trial went by the ledger's standstill alone. It passed three runs of three, where the run before it had 25 of 62 late. It was dropped, since the stall of the leader's disk alone would then cost a gap.

**Cost.** One stall of three disks for over 2 s now leaves an incident, which covers no trigger if nothing was late. Heartbeats have one more flag.

**Tests.** `OverloadTest.aStallOfAllDisksOpensTheGapBeforeTheNextStall` and `twoDisksThatStallLeaveNoGap`, and `lab/finds/run load-2s`.

**What is left** (K11-long-stall, open). A first stall that outlasts the time left makes answers late. No fix is possible: a gap is a write, and before the stall the run looks like a healthy one, which must have no gap.

# load-2: while a rule was off, the leader waited for the ledger at every tick

**Found by** the tester of faults under load, load-2.

**How it showed.** With one rule off and all disks stalling, the leader had 7 internal errors, and `checkedThrough` was 20.6 s old with no gap.

**Cause.** The search for gaps that 0.1.0 left open ran whenever a gap was open that is no loss, as that of a rule which is off. It read through Raft on the exchange thread, for up to 3 s.
Its failure then skipped the leader's gap and the heartbeats.

**Fix.** It reads on another thread, and ends for good once it has seen all gaps.

**Tests.** `SilenceTest.theGapsAreReadOnceAndOnAnotherThread`, and `lab/finds/run load-2`: no internal error, and `checkedThrough` at most 8.6 s old when it was read.

**What is left.** With all five disks frozen for 2.5 s in every 3.5 s, 24 of 62 reports were still read late, by up to 20.5 s, with no gap. The script's control is late too. The cause was not looked for.

**Cost.** None.

# shift-2, shift-3, shift-4: a monitor was replaced while it had the only copies

**Found by** the examination of the operator's tools.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| shift-2 | Two monitors died, and all five were replaced. Up to 35 of 77 reports had cut chains | A dead member's records are not copied again, yet the three live ones counted as whole. One of them left at once | While two members lack their copies, none that runs may leave. If one could, the others make the copies of those that have been down for 10 s (`Absences`) |
| shift-3 | Five monitors that were low on disk were replaced. Up to 73 of 85 violations had only a gap | Since the [fix of anew-2](ops-6-replaced-together.md) their successors never waited | They take turns too, once the successor has its copies. None is awaited on a disk that fails, and a turn comes after 30 s at the latest |
| shift-4 | A lone monitor beside a member that never started was never replaced | Three copies were awaited of two monitors | Only as many as can be made |

**Not chosen.** Copying whenever two are down. Three of five that carry all the work have no time for it, and none of them can be removed.
Nor does the vote move first while the old monitor stays a member, which needs a new kind of member in the ledger.

**Tests.** `WholeCopiesTest`, `SuccessionTest.monitorsThatAreLowOnDiskLeaveOneAtATimeToo`, and `lab/finds/run shift-2 shift-3 shift-4`.
In one run on four cores that two clusters and a build shared, shift-3's five turns did not end within its 120 s. Alone they took 55 s, with the start of the new monitors.

**Cost.** With two members down in a cluster of six or more, the rest copy their records. While most voters are low on disk new reports are a gap, which now lasts for three turns.

## shift-3 (rest)

The 30 s were a way out of a hang, and let a monitor that was low on disk leave with its copies whenever checking stayed late that long. They are deleted.
`SuccessionTest.soDoesOneThatIsLowOnDiskHoweverLongThatTakes` shows it. The cost is that reports stay a gap for longer if most voters are low on disk and checking is late.

**What failed.** With only that, anew-2 hung again. Backups pulled checkpoints from the owner's disk, so a partition whose owner could write none never got a copy.
At first a replacement waited for all copies but those. That partition's older open matches then went with its monitor, under a gap. So they did if it merely died, while most disks were full.

**The fix of that.** A whole checkpoint that the disk refuses stays on the heap, and is offered to the backups like any other (`UnwrittenChains`). It leaves once a peer has it, or the disk takes it. A replacement waits for every checkpoint again.
Keeping all of them could take 60% of the heap, so they get one buffer of 6%, and one checkpoint beyond it. Partitions take turns in that.

**Its cost.** While a disk is full, each of its checkpoints crosses the network whole. A monitor is not replaced by one whose disk is full too.

**Its tests.** `CheckedLateTest.checkpointsThatNoDiskTakesAreHandedOverFromTheHeap`, `UnwrittenChainsTest` and `WholeCopiesTest`.

# The overdue gap took in time that had read as healthy

**Found by** the simulation's `TAKEOVER_BEHIND`, seed 1, once [a replay could be left behind](../../decisions/who-goes-first.md).

**How it showed.** A trigger that `checkedThrough` had passed over 10 s before, with no gap, came under the open overdue gap.

**Cause.** That gap names only the partitions that are late, and had one start for all. A further partition was added to the same part, whose start could be far older than that partition's progress.
The gap erred wide, and hid nothing.

**Fix.** A part takes in further partitions only if they need a start less than 10 s after its own. Others get a new part of the same incident. Each part's start now follows from its own partitions alone.
Ahead of the ledger, a monitor shows such a part only once it is 8.9 s late, where the ledger stores it from 5 s on. Otherwise it would often show one that the next entry does without. One that it has shown, it sends to the ledger. A further part is named by its rule and its slowest partition, since the two could count differently.

A part for each partition was not chosen, since an overload would then give 60 times as many.

**Test.** `OverdueTest.aPartitionThatIsLateOnlyMuchLaterGetsAPartOfItsOwn`, and that seed.

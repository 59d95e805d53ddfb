# Large partitions with high numbers got no checkpoints

**Found** while trying to fill a monitor's heap: one monitor of 256m was held at its bound on keys, paused three times for 12 s, and killed once.

**How it showed.** After the restart its checking began 97 s in the past, and it put that time aside under a gap. A checkpoint should be at most 5 s old.

**Cause.** A turn takes one large checkpoint, and looked for it from partition 0 on. Sixty partitions need twenty turns a second. With fewer, the first were due again before the last were reached.
Twelve partitions starve likewise once a turn takes over 250 ms.

**Fix.** The one that has waited longest goes first (`CheckpointSchedule`).

**Test.** `CheckpointScheduleTest`, seen failing. The same run then began 6.4 s in the past, and put nothing aside.

**Cost.** None. With too few turns, all checkpoints come less often: every 6 s for sixty partitions at ten turns a second.

**The heap.** The shares in `MemoryPlan` sum to more than the heap, on the ground that few are full at once. Neither run exhausted it. A burst on top of such a state was not tried.

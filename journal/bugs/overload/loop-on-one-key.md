# guest-1: one actor's retry loop ran a monitor out of heap

**Found by** the test of the agent on real actors, as a lead.

**How it showed.** A rule said that a job is handled at most once, and one actor gave one job back to itself 100,000 times. A single monitor with 512 MB stayed behind for over a minute,
and a trivial rule lost 170 of its 312 reports. An endless loop ran it out of heap.

**Cause.** It was thought to be that of [press-2](chains-of-a-failed-batch.md), but those figures are from after that fix. There were two others.

- In a loop, each event's parents are all the earlier events of its key. `Witnesses` followed them to the end whenever it did not meet its goal, and charged nothing. Most stack samples were there.
- With that mended, the monitor died in 3 runs of 5. Thousands of the key's triggers began their searches in one visit, and `FetchedRoom` looks only between turns. It also counted each record once. One heap dump had 236 MB of records reached by 2,600 walks, and another 144 MB of replies.

**Fix.** After 64 parents, a walk is charged, and ends once it has passed its goal by the clocks. A search then decides. A key's heap now counts what its searches have reached, and its open questions.
It is looked at before each trigger, and those beyond the room give way under a gap of their rule.

**Cost.** With 512 MB, one key begins at most about 6,500 questions in a visit.

**What is left.** Three such monitors at once on four crowded cores no longer died, but one still put time aside, and the trivial rule lost 77 reports under that gap.
Within one turn the bound is for each key, and not for all together.

**Tests.** `LargeChainsTest.aLoopOnOneKeyGivesWayOnceItsSearchesFillTheRoom`, seen failing. Only `lab/finds/run guest-1` shows the walk's end.

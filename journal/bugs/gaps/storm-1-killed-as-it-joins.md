# A container that is killed as it joins gets no gap for its time unheard (storm-1)

**Found by** a reading of `SpoolFolder` and `Silence`, and the test of late joiners.

**How it showed.** A JVM with a `spool` folder could reach no monitor. It broke one rule 20 times, and raced 20 times with another node. Ten seconds later it joined, and was killed with its agent's process before its first batch.
All 40 violations had neither a report nor a gap, and the story of a race said `held`. The only gap was the 0.3 s after it joined. A run with 10 of each showed the same. With a kill 3 s later, gaps covered them all.

**Cause.** `SpoolFolder.begin` deletes the note of the unheard run at the welcome, though only the first batch declares that time.
The leader declares it for a node with no batch, but only when `Silence` finds that node silent. A neighbour that finds the spool ends the node before that.

**Fix.** A monitor that takes a goodbye for a node with no batch flags the time before its join, as the leader does for a silent one. It does so before it stores the end.
To keep the note until the first acknowledgement would have told of one run under two nodes, and missed a JVM that has a ring but no `spool` folder.

**Tests.** `SingleFaultsTest.aJvmThatIsEndedBeforeItsFirstBatchHasAGapFromItsStart`, and `lab/finds/run storm-1`.

**Cost.** A JVM that is killed before its first batch has that gap even if it missed nothing.

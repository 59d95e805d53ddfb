# A container that is killed as it joins gets no gap for its time unheard (storm-1)

**Found by** a reading of `SpoolFolder` and `Silence`, and the test of late joiners.

**How it showed.** A JVM with a `spool` folder could reach no monitor. It broke one rule 20 times, and raced 20 times with another node. Ten seconds later it joined, and was killed with its agent's process before its first batch.
All 40 violations had neither a report nor a gap, and the story of a race said `held`. The only gap was the 0.3 s after it joined. A run with 10 of each showed the same. With a kill 3 s later, gaps covered them all.

**Cause.** `SpoolFolder.begin` deletes the note of the unheard run at the welcome, though only the first batch declares that time.
The leader declares it for a node with no batch, but only when `Silence` finds that node silent. A neighbour that finds the spool ends the node before that.

**State.** Open. `lab/finds/run storm-1` shows it, with `lab/finds/storm/storm-1-killed-as-it-joins.py`.

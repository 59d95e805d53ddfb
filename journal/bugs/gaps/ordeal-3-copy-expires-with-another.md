# A short silence was never checked, since its copy expired with a long one's (ordeal-3)

**Found by** the test that checks clients' records under random faults.

**How it showed.** One node was lost for good. A second was silent for 55 s, across the moment when that loss became as old as the log, and a third paused meanwhile. None of the second's 20 violations got a report, though the log had them. Their gap stayed.

**Cause.** A partition holds two copies. For the third silence, the second's work was handed to the oldest copy, which was then dropped for its age with all its work.

**Fix.** A copy keeps up to four of the later ones whose work it has taken over. When it is too old, the first that is not goes on with that work.
They are dropped when its late pass takes over, since they lack the matches that this pass has opened.

**Not chosen.** Keeping the younger copy in place of the older. The node that was lost first could then return within the log, and not be checked.

**Test.** `LateDespiteSilenceTest.aShortSilenceOutlivesTheCopyOfALongOne`, seen failing, and `lab/finds/run ordeal-3`.

**Cost.** Up to four more snapshots for each copy while silences overlap, within the room that late checking already had.

**What is left (ordeal-3-takeover).** Checkpoints carry two copies only, so a takeover in that time still leaves the gap. To carry all would need a new format, and could triple their size during a fault.

# Triggers stayed unchecked after a paused node had returned

**Found by** a trial of the web page. A node stood still for 45 s, and all its records came afterwards. Yet every key that was traced said `unchecked`, and stories showed a loss whose length changed from one load to the next.
With three monitors and a pause of 25 s, 2.8% of the triggers were never called checked.

| Cause | Fix |
|---|---|
| The late pass had decided them. But several monitors widen one gap, and a partition's word counts only for the width that it names. It reads the stored gaps to say its word again, and had passed these in the feed while its late pass was still owed | Each snapshot notes where the feed stood. The late pass that takes over goes back to there |
| A late pass could end before its monitor had closed the silence's gap, so that gap was not among its own | Any partition may vouch for a silence's gap, since its proof rests only on what its present pass has read |
| A story took a silence from the gap for time that had gone to the archive, and from the log otherwise | A silence that all partitions have checked late is no loss |

**Tests.** The simulation's `CheckedLateTest`: `afterALongSilenceEveryKeysGapSaysThatItWasChecked` and `aGapThatASlowMonitorWidensIsCalledCheckedAgain`. `StoryTest` has the third.

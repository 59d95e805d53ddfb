# The leader's gap left out rules that had ended

The examination that recorded requests under faults found history-6. Some partitions stood still, and a rule was removed. `checkedThrough` then passed 35 of that rule's
violations, which had neither a report nor a gap.

The leader's gap named only the installed rules, but its cursor moves `checkedThrough` for all. An ended rule's gap came from each partition's owner, which was the one that stood still.

`Watchdog` now flags every rule that was in force after `checkedThrough`, up to its end. The same mistake was made for nodes: it flagged nothing once `checkedThrough` had passed the last
node's exit, though deadlines still fall due. It now asks whether a node ran in the time of the triggers.

`SingleFaultsTest.theLeadersGapCoversARuleThatEndedWhileNoPartitionTookATurn` stops the threads that judge keys directly, so it does not depend on history-5.
`theLeadersGapCoversDeadlinesThatFallAfterTheLastNodesExit` has the nodes. It costs nothing.

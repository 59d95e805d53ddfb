# A leader that could not exchange records kept the lead

The examination that recorded requests under faults found history-5. The leader's second port was blocked while its ledger port worked, and its 12 key ranges were never checked again.
Only the leader shares out the work, it may do so only while it hears a majority, and nothing took the lead from it.

A leader that has been out of touch for a second now hands the lead on (`Resignation`), and its successor takes its share away. At a start it waits 5 s, since monitors that start together
take a while to hear each other. If none is in touch, the lead goes round.

The examination of the cluster's fixes then found quorum-1: with two such monitors, they handed the lead to each other 32 times in 40 s. The successor was the follower with most of the log, and ties always fell the same way.
It is now the next by name, so the lead reaches every voter (`ResignationTest`).

`SingleFaultsTest.aLeaderThatCannotExchangeRecordsGivesUpTheLeadAndItsShare` shows it, with no gap, and the script passes.

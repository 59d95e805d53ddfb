# The map named a wrong sender

**Found by** a tester of 0.8.0.

**How it showed.** A thread had once asked Health. The map said that Health sent its 20 later orders.

**Cause.** `Mapping.senderOf` followed the thread's read of the answer to its sender.

**Fix.** A thread that has read an answer or a response goes on for whoever it acted for before.

**Test.** `TrafficStudiesTest.aThreadThatHasReadAnAnswerStillSendsFromOutside`.

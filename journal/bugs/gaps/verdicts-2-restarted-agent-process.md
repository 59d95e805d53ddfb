# A JVM that joins as a new node (verdicts-2, verdicts-10)

**Found by** the examination of verdicts: verdicts-2 and verdicts-10.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| verdicts-2 | The agent's process was killed in a quiet JVM with no remoting. The records lost with it counted as never having happened | Nothing tied the new node to the old, so the old one's loss was ignored as unrelated | The JVM names its earlier node as a peer from which it has parted | `ShipperTest.aKilledProcessIsReplacedByOneThatEndsItsNode` |
| verdicts-10 | A member that woke after it was declared gone put its whole life under a gap | The new node's loss began at the start of the agent's process | It begins at a watermark that a monitor had confirmed | `SenderTest.joinsAfreshWhenTheClusterIsAnother` |

A member that wakes after its removal, with no word from an operator, is now the same node as before. Its records are checked late.

**Cost.** None in speed or format. The agent follows one unconfirmed batch at a time, so the loss may begin up to two confirmations too early.

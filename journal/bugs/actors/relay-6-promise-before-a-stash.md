# relay-6: a future that a handler makes and completes before `stash` loses its past for other readers

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** Each correct flow was reported, and each violation was missed with no gap. At 2ae7202a all were right.

**Cause,** read from the code. `OwnFutures.completeLater` records the completion when the step is settled. After a stash, that record seems not to follow the message's send.

**Fix.** If the message is stashed, the completion also comes after that message's send.

**Cost.** One small object for each such future.

**Test.** `shareAndStash` in `OrderIT`, seen failing; `lab/finds/run relay-6`.

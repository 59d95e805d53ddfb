# relay-7: a future that a handler makes and completes has an unknown past while that handler runs on

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** Every verdict was under a gap, in a healthy run. At 2ae7202a all were right. A classic actor without `Stash` does not show it.

**Cause,** read from the code. `OwnFutures.wouldSettle` puts the record off until the step is settled, and other readers get an unknown past until then.

**Fix.** Until the step is settled, the future's past has the send of the message in hand, beside what is unknown. So a verdict that needs only that order is decided.

**Cost.** A verdict that needs the whole past of such an early reader is still a gap, since nobody knows yet whether the handler's step is one.

**Test.** `lab/finds/run relay-7`. The build has no quick test of this half.

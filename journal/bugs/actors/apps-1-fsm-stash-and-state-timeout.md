# apps-1: a state machine that stashed under a state timeout received the message twice

**Found by** the examination of the clients and connectors.

**How it showed.** `case _ => stash(); stay()` under `when(Closed, stateTimeout = 1.minute)` gave 20 false reports in 20 verdicts. Each stashed message was received at once, sent to self, and received again.

**Cause.** `FSM` arms the state's timeout after every message. The agent took that timer for a send by the handler, and a handler that both stashes and sends takes an ordinary step.
The same had been mended for the receive timeout alone.

**Fix.** `FSM` and `PersistentFSM` make a `TimeoutMarker` just before they arm the timer. If the step in hand is stashed, that ends it. Ending it where `makeTransition` begins would be wrong,
since the application's `onTransition` handlers run in there, and may send.

**Test.** `lab/finds/run apps-1`, which CI repeats. It exits 1 without the fix. `PersistentFSM` has the same hook, and no test.

**Cost.** One look at the thread's frame for each timeout that is armed. It was not timed.

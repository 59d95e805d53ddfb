# relay-7: a future that a handler makes and completes has an unknown past while that handler runs on

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** Every verdict was under a gap, in a healthy run. At 2ae7202a all were right. A classic actor without `Stash` does not show it.

**Cause,** read from the code. `OwnFutures.wouldSettle` puts the record off until the step is settled, and other readers get an unknown past until then.

It is open, and no fix has been tried. `lab/finds/run relay-7` shows it.

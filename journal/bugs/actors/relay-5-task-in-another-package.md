# relay-5: `caused by` is unchecked behind your own task, if its root package has no actor

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** 10 of 10 verdicts on such causes were under a gap, in a healthy run. At 2ae7202a all were right.

**Cause,** read from the code. `LibraryTasks.workOf` goes by the root package alone, so it takes the lambda for a library's loop, though it lies beside the actors' classes.

It is open, and no fix has been tried. `lab/finds/run relay-5` shows it.

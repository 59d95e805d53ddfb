# retry-3: each run of a `CountedCompleter` that is reused with `reinitialize` takes longer than the last

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 20,000 runs took 0.4 s without the agent, and had not ended after 40 s with it. 0.6.0 does the same.

**Cause,** from reading. `reinitialize` clears neither the task's note (`Tasks.add`) nor its entry in `Parts.ENDS`. Both lists grow with each run, and each wait goes through them.

It is open, and no fix has been tried. `lab/finds/run retry-3` shows it.

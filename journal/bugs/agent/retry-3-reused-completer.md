# retry-3: each run of a `CountedCompleter` that is reused with `reinitialize` takes longer than the last

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** 20,000 runs took 0.4 s without the agent, and had not ended after 40 s with it. 0.6.0 does the same.

**Cause.** `reinitialize` clears neither the task's note (`Tasks.add`) nor its entry in `Parts.ENDS`. Both lists grow with each run, and each wait goes through them.

**Fix.** A hook on `reinitialize` forgets both lists (`Parts.forgetRun`). The 20,000 runs now take 958 ms with the agent and 264 ms without it, in one run on busy cores.

**Cost.** One hook, and a look-up for each `reinitialize`.

**Test.** `OrderIT`: `reusedCompleter`. Without the fix, a wait for the second run also followed the parts of the first.

# retry-1: a message is received twice if its handler looks into a Kafka record and then stashes it

**Found by** the test of the fixes to tasks, futures, Kafka and calls.

**How it showed.** An actor called `key` on a record in its message, and stashed that. All 20 correct flows were reported, with no assumption. 0.6.0 passes, so the fix of bridge-14 brought it.

**Cause,** from reading. `Crossings.readAgain` opens the frame, which settles the step before the handler can stash.

It is open, and no fix has been tried. `lab/finds/run retry-1` shows it.

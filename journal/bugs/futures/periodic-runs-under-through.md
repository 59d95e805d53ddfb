# Under `through`, a periodic run did not follow the run before the last (admitted-9)

**Found by** the test of the limits that the manual admitted.

**How it showed.** A job that `main` scheduled gave 20 false reports of 20, and as many silent misses.

**Cause.** Each run waited only for the one before. A run that is nobody's is a thread's strand, which `through` does not pass.

**Fix.** Such a run's end is gathered with the earlier runs' on a strand that every `through` passes, as a long `allOf` is. The next run waits for that.
One strand for all runs was ruled out: a reply that one run has read would then cause the next run's sends.

**Tests.** `periodicPassesRunOn...` in `OrderIT`.

**Cost.** Three more records for each such run that has a record at all.

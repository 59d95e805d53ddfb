# guest-4: the stop of an entity does not follow the `GracefulShutdown` of its region, nor that of a routee its pool's `AdjustPoolSize`

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A thread sent `First` and then asked a region to shut down. What an entity sent for its stop message was reported as not preceded by `First`. A routee that `AdjustPoolSize(-1)` stopped gave such a report too, in one run with no script.

**Cause,** from reading: the hand-off passes the coordinator and a stopper, which keep no past, so the stop has none instead of an unknown one.

It is open, and no fix has been tried. `lab/finds/run guest-4` shows it.

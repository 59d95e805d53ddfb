# guest-4: the stop of an entity does not follow the `GracefulShutdown` of its region, nor that of a routee its pool's `AdjustPoolSize`

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A thread sent `First` and then asked a region to shut down. What an entity sent for its stop message was reported as not preceded by `First`. A routee that `AdjustPoolSize(-1)` stopped gave such a report too, in one run with no script.

**Cause.** the hand-off passes the coordinator and a stopper, which keep no past, so the stop has none instead of an unknown one.

**Fix.** The region keeps the request, and gives its past to each `HandOff` that it gets afterwards (`HandOffs`). The shard's stopper answers its spawn. A pool stops a removed routee by a timer, and relays' timers had no past; one that is armed for a management message now has.

**Not chosen.** An unknown past for every hand-off's stop message. Each rebalancing would then give gaps in a healthy run.

**Cost.** A few records for each shard that shuts down.

**Left.** An entity that ignores its stop message is stopped by the stopper's timer, which still has no past.

**Test.** `shutDown` and `shrink` in `AnswersIT`. `lab/finds/run guest-4` runs the case that showed it.

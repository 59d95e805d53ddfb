# Two consecutive sends were unordered, if the first was in a callback that ran at once (jvm-5)

**Found by** the test of the agent inside real JVMs.

**How it showed.** `thenRun` on a complete future, or a step that completed one, gave 20 false reports of 20.

**Cause.** The callback's frame ended, and the frame below it went on as if nothing had run.

**Fix.** `Continuation.endCallback` has the frame below wait for the application's callback. That is no cause. A library's callback in between, such as `mapTo`'s, hands the wait on and records nothing, since a record there would receive the reply that it only carries.

Three callers do not follow a callback, because the order would join everybody's requests and hide races:
- the replier to an ask, whose reply is transport;
- a bare thread or a stream, unless it set that callback up. An I/O thread completes futures for as long as it lives;
- one who helps a pool while it waits (jvm-10).

A pool's thread does follow a callback that is its whole task, for the sake of a subclass's `afterExecute`. It starts afresh after that.

The first form missed `zipWith`, whose function lies inside a lambda of Scala's promise. `RandomOrderIT` showed that.

**Tests.** `InlineScenes` in `OrderIT`. The programs of `RandomOrderIT` now work this order out too, and demand it where the caller set the callback up.

**Cost.** One wait record for each such callback that adds to the caller's past.

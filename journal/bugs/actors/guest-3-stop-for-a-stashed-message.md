# guest-3: if an unstashed message stops a typed actor, what `PostStop` sends is caused by the message that unstashed it

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A stashed command stopped its actor. What the actor sent as it stopped was reported as not caused by that command, with no assumption, and counted as caused by the message that called `unstashAll`.

**Cause.** `StashHooks.BackFromUnstash` returns to the outer step before the framework asks for the stop.

**Fix.** If an unstashing returns a stopped behavior, the request to stop no longer moves the step that the actor has reached (`Activation.askToStop`). A handler that unstashes and then stops by its own choice still causes the stop.

**Cost.** No record is added.

**Test.** `stashedStop` in `OrderIT`, with `stopAfterUnstash` as its control. `lab/finds/run guest-3` runs the case that showed it.

# guest-3: if an unstashed message stops a typed actor, what `PostStop` sends is caused by the message that unstashed it

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A stashed command stopped its actor. What the actor sent as it stopped was reported as not caused by that command, with no assumption, and counted as caused by the message that called `unstashAll`.

**Cause,** from reading: `StashHooks.BackFromUnstash` returns to the outer step before the framework asks for the stop.

It is open, and no fix has been tried. `lab/finds/run guest-3` shows it.

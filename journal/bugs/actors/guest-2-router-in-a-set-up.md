# guest-2: a typed router that a `Behaviors.setup` returns counts as an actor, so it hides races and its messages are received twice

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** Two threads sent to different routees of one pool. With the pool inside `Behaviors.setup`, the race counted as held, with no report and no gap. A rule against receiving a message twice gave a false report.

**Cause,** from reading: `TracedActor.identifyTyped` takes the role from the set-up's author, and keeps it when the set-up returns a router.

It is open, and no fix has been tried. `lab/finds/run guest-2` shows it.

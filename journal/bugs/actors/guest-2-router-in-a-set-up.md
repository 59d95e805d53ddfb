# guest-2: a typed router that a `Behaviors.setup` returns counts as an actor, so it hides races and its messages are received twice

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** Two threads sent to different routees of one pool. With the pool inside `Behaviors.setup`, the race counted as held, with no report and no gap. A rule against receiving a message twice gave a false report.

**Cause.** `TracedActor.identifyTyped` takes the role from the set-up's author, and keeps it when the set-up returns a router.

**Fix.** When an application actor makes the behavior of a router or a topic, it gets a second `TracedActor`, a relay, which takes its messages from then on. System messages still go to the first, so its start, its set-up's sends and its stop stay the application's.

**Not chosen.** Turning the actor itself into a relay. Its start is recorded by then, and would have no stop.

**Cost.** One more field is read at each step; that was not measured. If a typed supervisor runs the set-up again after the router itself has thrown, that moment is a gap. No test covers that. Messages that the actor unstashes straight into its new router are still its own steps.

**Test.** `poolInSetUp`, `groupInSetUp` and `raceThroughPool` in `OrderIT`. `lab/finds/run guest-2` runs the case that showed it.

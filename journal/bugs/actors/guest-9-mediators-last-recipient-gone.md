# guest-9: the dead letter of a pub-sub mediator's `Send` does not follow its last recipient's end

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** The only actor at a path sent `First` and stopped, so the next `Send` became a dead letter. A listener's reaction was reported as not preceded by `First`. So was, on Akka, a reaction to a `CountSubscribers` or `GetTopicStats` that counted nobody.

**Cause,** from reading: `Misses.behindRelay` keeps no past for the death notice that emptied the mediator, as in kin-1.

**Fix.** That of kin-1, at its cost. A count of subscribers has an unknown past too, once the relay has had a death notice. At first every count had, which spoilt
two healthy scenarios of `LocalLinksIT` and `ClusterLinksIT` that wait for a subscriber. A count that only gossip has lowered still has no such past.

**Test.** `SideDoorsIT.aCountOfSubscribersMayFollowAnEnd`; `lab/finds/run guest-9`.

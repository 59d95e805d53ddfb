# A count of subscribers that only gossip had lowered did not follow their end (the rest of guest-9)

**Found by** reading, after the fix of guest-9.

**How it showed.** A subscriber on another node stopped. A mediator's `Count` and a topic's `GetTopicStats` then said 0, with a past that was whole and lacked that end.

**Cause.** Only a death notice counted as hearing of an end.

**Fix.** So do a mediator's gossip that removes an entry, a member's departure, and a topic's listing that lacks one it had (`Gossip`). Later counts have an unknown past.
Gossip that only adds leaves them exact, so waiting for a subscriber still gives no gap.

**Cost.** One look at the class of each message of a mediator or topic, and one pass over each piece of gossip.

**Test.** `SideDoorsIT.soMayOneThatOnlyGossipHasLowered`, seen failing. No test has the departure.

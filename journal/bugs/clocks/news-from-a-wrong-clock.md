# Stamps of a wrong clock made old news of new messages

**Found by** a review of [the change to searches](../../decisions/steps-where-clocks-may-fall.md), before any release.

**How it showed.** A node was frozen with its clocks, and then stamped its messages 5 s too early. Its own records count as lost once it owns up. But an actor that took those messages kept its old news.
A search stopped there, and denied an order that passed through the lost node: a false report.

**Cause.** Searches took no news beside a loss. We removed that guard, having argued that the recorder's news holds whatever is lost. It holds only of the stamps, and a lost node's stamps may be wrong.
The witness for step windows had never had the guard. With the trigger's own message last in the queue, it held a trigger that eight steps had followed: a silent miss.

**Fix.** Neither searches, nor the witness, nor feeds use news while links are lost between the two events. A silent node may never own up, so any loss counts.
Feeds then go back by ids until the actor's own records are old enough, so a busy actor with one feeder still needs no question.

**Tests.** `StaleNewsTest`, and the mutants `news-trusted-beside-a-loss` and `search-trusts-news-beside-a-loss`. The property test has no node that stamps too early, and so passed both faults.

**Cost.** Beside a loss, a slow hop to an actor with no feed is searched through its whole backlog.

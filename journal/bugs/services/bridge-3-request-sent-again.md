# A request that Play's client sent again had no past (bridge-3)

**Found by** the test of the connectors. After a redirect or a retry, 56 of 90 verdicts were false reports, and 28 were silent misses.

**Cause.** `Call.makeAgain` recorded the exit in whatever the thread was doing. Netty's thread was doing nothing, so the server was linked to a root.

**Fix.** Each further attempt is an exit on a strand of its own, after the sender, the earlier request, its response and the last callback. The JDK's client goes the same way.

**Cost.** Up to five more records for each further attempt.

**Tests.** `CallsIT`: `play-retried` and `play-redirected`. The second passed without the fix while its client kept no connection alive: the redirect is then sent inside the callback.

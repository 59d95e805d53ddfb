# A recovery that came before its writer's confirmation did not follow that `persists` (recovery-overtakes-its-confirmation)

**Found by** the author of [the fix for living writers](recovery-does-not-follow-persists.md).

**How it showed.** A second actor recovered an event and acted, while the writer was paused or still waited for its journal. `preceded by persists` was reported.

**Cause.** That `persists` is recorded later than what follows it. Key owners wait for such events, and look at them, only while a query may have read early.

**Fix.** A recovery now counts too, if it may have read something that was written in that time. Slices already announce by when each recovered event was written, so a key owner keeps the latest such time, and no format changes.
A `persists` then looks for the recoveries that overtook it, and a trigger waits for an open write whose recovery leads to it. A busy key's walk forward from a `persists` did not go on from recoveries at all, and now does.

| Option | Why not |
|---|---|
| Count every recovery as a query's read | Entities recover all the time, and a read also widens the searches and losses of rules that name no `persists` |
| Match each recovery with the open writes | That list has no states, and leaves out the writes that are confirmed within their slice |
| Only a doubt | It gives up both verdicts, and the forward forms would ask at every trigger |

**Tests.** `StoredWritesTest.alsoIfTheWriterHearsOfItOnlyLater` crosses seven forms of rule with one node or two, a busy key, two delays, and a recovery of the event or of the one before. Each must be decided. `lab/finds/run recovery-overtakes-its-confirmation` has a slow journal under real entities, and got 30 of its 50 verdicts wrong without the fix.

**Cost.** Rules that name `persists` ask about two more questions for such an event, while some actor recovers events that are under a minute old or that its journal does not date. Beside a query they did already. It was not timed.

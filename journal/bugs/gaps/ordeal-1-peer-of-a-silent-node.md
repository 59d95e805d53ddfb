# A peer that only a silent node knew got no gap (ordeal-1, core-4d's rest)

**Found by** the test that checks clients' records under random faults. [core-4d](core-4d-peer-left-in-unread-time.md) had left the like for time that is put aside.

**How it showed.** A peer with no agent joined and left while the one node that knew it was silent. All 20 of its violations had neither a report nor a gap.

**Cause.** A late pass took the first pass to have flagged every loss that lies within a whole slice. But a silence's gap names only the silent node, and a peer's triggers are on none.

**Fix.** A late pass states a closed gap for each word of a peer that this monitor has not flagged. It keeps that apart from the peer's present gap, which would otherwise grow back over all the time between.

**Tests.** `LastingLossTest.aPeerThatCameAndWentUnreadGetsItsGapFromLateChecking`, seen failing in both forms, and `lab/finds/run ordeal-1`.

**Cost.** That gap comes for time that `checkedThrough` has passed, as for a JVM that joins late. Nothing could have shown the peer sooner.

## Time that is never read

A peer that comes and goes in such time needs no gap of its own. That time's gap is for all nodes, and is never called checked. `aPeerInTimeThatIsNeverReadLiesUnderTheGapOfThatTime` shows it.

[core-4d-unread](core-4d-unread-peer.md) is the one that runs on.

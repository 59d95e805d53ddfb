# A peer's gap closed with the last node that knew it (core-4c)

**Found by** the examination of the core, as the rest of [core-4](core-3-late-joins-and-forgotten-peers.md).

**How it showed.** Of two members only one had the agent, and it exited for good. The other broke a rule 20 times, under no gap.

**Cause.** The gap lasted only while some node declared the peer. A member that leaves its cluster also hears that every other member is removed, and took that for the peer's end.

**Fix.** A leaving agent says that it has lost sight of the peer. When the last node that knew a peer leaves, ends or falls silent, `LeftPeers` opens a gap whose id holds all that is needed to close it,
so it outlasts a restart of all monitors. It closes when a node knows that run of the peer again, or by `nodes gone` with the peer's name.

| Not chosen | Why |
|---|---|
| Leaving the last node `silent` | Its loss would make verdicts on all related nodes wait for an operator |
| Going on declaring the peer after leaving | A JVM that outlives its actor system would be a loss for good |
| Closing the gap at any later word of any peer | That may be another cluster's |

**Tests.** `LastingLossTest`, seen failing, and `lab/finds/run core-4c`.

**Cost.** An operator must close the gap if such a peer stops after the last monitored node, or is restarted before a monitored one meets it. No format changed.

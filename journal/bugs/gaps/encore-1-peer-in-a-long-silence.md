# A peer gets no gap in a silence that outlasts the log (encore-1)

**Found by** the test of the fix of [ordeal-1](ordeal-1-peer-of-a-silent-node.md).

**How it showed.** The log kept two minutes, and a node's agent was paused for 145 s. Early in that time a peer with no agent joined it, broke a rule 20 times and left. The agent woke with all its records. No violation had a report or a gap. With a pause of 60 s, all had a gap.

**Cause.** Only a late pass states that peer's gap, in `GapBook.addLate`, and none reads time that has left the log. The silence's own gap stays, but names only the silent node. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run encore-1` shows it.

# A peer's gap did not open if its last witness ended in unread time (core-4d)

**Found by** reading the fix for [core-4c](core-4c-peer-outlives-its-witness.md), and by the examination of the verdicts under strain (strain-2).

**How it showed.** In the engine's tests, a peer with no agent ran on under no gap if the last node that knew it exited or left its cluster in time that overload had put aside.
So it did if the monitors restarted while they waited for that node, and it was then known to be dead.

**Cause.** A node whose last word of its peer was over a second before its end was taken to have seen the peer go, whether or not that second had been read. No checkpoint has that word.

**Fix.** `PeerWitnesses` notes where a skip or a hole follows a word, and the gap then opens. A late pass closes it if the node turns out to have seen the peer go, and opens it for a peer that was
first met in that time. The first slices that lack a node repeat its last word. No format changed.
A node that had parted from the peer long before also kept the gap from opening, as the same examination suspected. It now counts only if that was within 10 s of the last word.

**Tests.** Four cases of `LastingLossTest`, three of them seen failing. The fourth guards against a needless gap. `lab/finds/run strain-2` shows it with monitors that are down. Our own two tries, with paused monitors, did not put that second aside.

**Cost.** If a peer goes in time that is put aside and never checked late, an operator must close its gap. [ordeal-1](ordeal-1-peer-of-a-silent-node.md) has the peer that is met and lost within such time.

# The ledger keeps the peers with no agent

**Problem.** A peer's gap came from the slices that a monitor read, and from what it still had in memory. Four fixes (core-4c, core-4d, strain-2, ordeal-1) each added a case for time that was unread or forgotten,
and three silent misses were still open: encore-1, core-4d-unread and core-4c-second. All took the lack of a word for the lack of a peer.

**Decision.** Every batch passes one intake before it is confirmed. That intake writes what the batch says of peers to the ledger, and confirms it only afterwards. So an agent never drops news that the ledger lacks.
`PeerBook` lists each peer with the nodes that know it. It opens a gap in the very entry that leaves a peer with no live node, and closes it in the one that accounts for the peer.
`PeerWitnesses` and `LeftPeers` are deleted. While a live node knows a peer, the gap and the doubts still come from its batches.

| Weighed, and not built | Why not |
|---|---|
| The intake only states gaps for late words | It cures encore-1 alone. A peer that runs on needs to be remembered |
| An open gap for each peer, as the only record | No format would change, but a first attach of 400 nodes would open 400 gaps, and one node's quarantine would close a gap that another still needs |
| The ledger keeps the list, and the engines state the gaps | An engine that stalls can miss a peer that was lost and found between two of its views |
| Keeping one node for each peer | Agents tell only changes, so after a change of monitor nobody could say who else knows it |
| Every batch names every peer | About 200 bytes for each peer, ten times a second from each node |

**A peer has gone** when a node sees it go, unless another is heard to know it for over 7 s more. Intakes repeat a node's word every 3 s, which together gives the 10 s that held before.

**Cost.** A node with such a peer costs a small write every 3 s, and its confirmations wait for that. A run with none writes nothing.
The ledger has a new command and a key for each peer (format 9). A batch that names a change has format 6, and all others keep 5, so tapes and archives stay as they are.
At first the list began empty at an upgrade, which was [a silent miss](../bugs/upgrades/census-4-upgrade-forgets-a-peer.md).

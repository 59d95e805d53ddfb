# A node's second peer with no agent can run on under no gap (core-4c-second, open)

**Found by** reading `PeerWitnesses` beside [ordeal-1](ordeal-1-peer-of-a-silent-node.md).

**How it shows.** In the engine's test, one node knows two such peers and another knows only the first. The former exits, and the latter sees the first peer go. The second peer then has no gap.

**Cause.** The agent's shared memory has room for one name, that of the least. The monitors take a node that gives the same name to know the same peers.

**No fix was built.** A digest of all names would make two members differ whenever one has yet to shake hands with some peer, so an ordinary exit during a first attach would leave a gap that only an operator can close.
The sound way is to name every peer. That needs a new form of the shared memory, and a gap for each peer.

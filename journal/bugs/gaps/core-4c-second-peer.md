# A node's second peer with no agent can run on under no gap (core-4c-second)

**Found by** reading `PeerWitnesses` beside [ordeal-1](ordeal-1-peer-of-a-silent-node.md).

**How it shows.** In the engine's test, one node knows two such peers and another knows only the first. The former exits, and the latter sees the first peer go. The second peer then has no gap.

**Cause.** The agent's shared memory has room for one name, that of the least. The monitors take a node that gives the same name to know the same peers.

**Fix.** The shared memory has a slot for each peer, and a batch tells of each that was met, went or was left behind. Then [the ledger keeps the peers](../../decisions/peers-in-the-ledger.md).

**Not chosen.** A digest of all names would make two members differ whenever one has yet to shake hands with some peer, so an ordinary exit during a first attach would leave a gap that only an operator can close.

**Cost.** 192 KB of shared memory. Beyond 1,023 peers at once the rest share one name, whose gap only an operator can close. An agent of 0.6.0 still names only one.

**Tests.** `LastingLossTest.aSecondPeerStaysAGapAfterTheOnlyNodeThatKnewIt`, which failed before, and `RecorderTest` for the limit.

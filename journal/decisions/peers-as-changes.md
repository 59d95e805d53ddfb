# Agents tell only the changes of their peers

Each agent listed every peer and former peer at each change and every 5 s, and monitors kept those lists parsed. Both grew with the square of the fleet, and with every deploy.

An agent now sends a change once (`PeerNews`). Every 5 s it sends a summary in runs of node ids (`NodeRanges`), which heals a lost batch as before.
Ids are given in order, so a cluster in which all know all is a few runs. A stored piece keeps only its loss notices. The ledger forgets an ended node
once 4,096 have ended since and it is 48 hours old.

| Rejected | Why |
|---|---|
| A part of the peers in each summary | Healing takes longer as the fleet grows |
| A monitor asks for the list | Late checking and a dead node's spool have nobody to ask |
| A cap on the runs | It relates nodes that never met |

**Limits.** If several clusters' nodes join in turn, their ids interleave, and a summary is again linear in the node's peers.
`sim --all-peers` gives every node all peers, but the monitors' heap was not measured with it at 1,000 nodes, nor over a day of deploys.

# Gaps that were too narrow or ended too soon (core-3, core-4, upkeep-8)

**Found by** the examination of the core (core-3 and core-4) and the examination of the operator's tools (upkeep-8).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| core-3 | A JVM worked for 13 s before it reached a monitor. Races with it were held, under no gap | Its loss reached back over time that had been judged, and the gap named only its own node | Rules whose verdicts need no order get a gap on all nodes for that time | `NodeGapsTest` |
| core-4 | The gap of a peer with no agent closed while the only node that knew it was silent or restarting | A loss ended when nobody declared it | It goes on through that node's holes, unless a node that is heard takes over. A run of the peer that is declared again has its gap filled in | `LastingLossTest` |
| upkeep-8 | Monitors died just after a killed node's goodbye. Its spool file was deleted, and the node stayed silent | Any end of the stream after a goodbye was taken for success | The agent calls again, and is done when a monitor says that the node has ended. A clean exit is also told by its last batch, so it needs no second call | `RecoveryTest` |

A restarted agent's process no longer dates its loss from before it joined, since its earlier node's loss covers that time. Otherwise each restart would have cost core-3's gap.

**Cost.** A late join puts a rule whose window only `until` closes under a gap back to its installation, since any match may have been open. The gaps of core-3, and of core-4 after a restart, name time that
`checkedThrough` has passed: nothing was known before. upkeep-8 costs one connection, and no change to the protocol.

[core-4c](core-4c-peer-outlives-its-witness.md) is the case in which that node never returns.

# One owner for several slices in a row

## The idea

Slices go to the monitors in turn, so a walk over causes that leaves its slice also leaves its monitor. With one owner for 4 or 20 slices in a row, most such walks would stay in its memory,
and a round's pieces would go to three monitors in place of five. We expected much of the sockets' cost to go, above all where hops are slow.

[The patch](../../experiments/slices-in-a-row/runs.patch) makes the number a system property. Each column is one run of five monitors on ten cores, in ns a message. None had a gap.

| The reference load | 1 in a row | 4 |
|---|---|---|
| Between monitors | 252 | 231 |
| `slices` | 111 | 103 |
| `linking`, which it should not change | 363 | 376 |
| Bytes a message for slice owners; for checkpoints | 5; 26 | 4; 19 |

| Real traffic with hops of 200 ms, 144,000 messages a second | 1 | 4 | 20 |
|---|---|---|---|
| Between monitors | 1,629 | 1,470 | 1,157 |
| Linking and answers | 1,656 | 1,506 | 1,352 |
| Agents, which it should not change | 795 | 713 | 636 |
| Bytes a message for slice owners, of all that monitors send each other | 27 of 224 | 21 of 215 | 9 of 207 |
| A report's delay, p99 | 2.9 s | 2.9 s | 2.8 s |

Those three clusters shared the cores, and began 7 s apart. The later ones had less company at their ends.

## Why it lost

**The exchange of witnesses is few of the bytes.** Pieces, cells and checkpoints are the rest, and cross the network as before. In the first table, the runs' seconds happened to hold different amounts of checkpoints, which explains most of the 21 ns.
In the second, measured against the agents' thread, 20 in a row take 11% off the network and nothing off linking. That is under 2% of the whole.

Against that, one monitor would link the whole cluster's traffic for 2 s at a time. It could do so only while the cluster is calm, and the holders of a slice would then depend on more than its number.

# Tapes: a load that the simulator cannot make

## The problem

A tenfold burst is 15 million messages a second. A simulator thread makes 600,000 to 900,000 for each core-second, and
shipping costs a third more. So the burst alone would take 22 to 33 cores, and the monitors need most of a machine of 32.

The simulator also hid a cost. Real agents deflate every batch of 1 to 32 KB, and simulated nodes did not, so monitors never
paid for inflating in a benchmark. `Sender` now always deflates, and the choice is gone. Figures from before this change are not comparable with later ones.

## The design

`VirtualRun` records in virtual time, in rounds of 1 ms. Threads meet at a barrier after each round, and a message is delivered
in the next. `PlayedNode` sends the batches through the agents' own `Sender` and `Uplink`, so TLS, pings, deflating, resending and failover are not written again.

| Question | Chosen | Not built, and why |
|---|---|---|
| A tape's times are not the cluster's | Rewrite the header and the first record's clock as a batch leaves. Later clocks are differences | Recording for a start in the future makes a tape good for one run. Setting the monitors' clock puts a test switch in the product |
| Records name other nodes by id | Join a new cluster one node at a time, so that ids come in order | Renumbering means decoding every record, and a second copy of the format |
| The first node would be silent for seconds while the last joins, which is a gap | It sends empty batches until the start, and the tape's are renumbered to follow them | |
| A node's first two batches are unlike later ones | Record two idle slices first, and leave them out | A special case in the rewriting |
| `verify` needs delays | Set the watcher's clock to the tape's time. `verify` already allows for a cluster clock that differs from the log's, and is unchanged | Rewriting 9 GB of ground truth for each run |
| 400 spools of 32 MB are 13 GB | `TapeSpool` forgets at the same size, and leaves the bytes in the mapped file | The simulator's spools of 4 MB hold 6 s of the burst, and would lose batches that an agent keeps |
| The clock's error | Each batch states what the played node measures | A tape's own error is about 50 µs, which no real node has |
| Deflating | As each batch leaves | Deflating ahead needs the start time ahead, and the player fits four cores without it |

## Figures

One run each, with 400 nodes and TLS, on four cores of a busy AMD EPYC virtual machine. The other end was a stub in another process on the same
cores, which only acknowledged. The player's whole process is counted, a second at a time, without the first seconds at each rate.

| Messages a second | Cores | ns a message |
|---|---|---|
| Almost none | 0.6 to 0.7 | |
| 1.5 million | 1.2 to 1.4 | 820 to 950 |
| 7.5 million | 2.0 to 2.3 | 270 to 310 |
| 15 million | 1.3 to 1.5 | 88 to 98 |

The player was at most 64 ms behind. **The tenfold burst costs it less than the fivefold one,** because batches over 32 KB are not deflated.
The dearest rate should be near 6 million, at about 3.5 cores. That is an estimate.

| Of two tapes of 94 million messages | |
|---|---|
| Batches | 19.1 and 19.9 bytes a message |
| Ground truth | 16.1 and 16.3 |
| Sent, without TLS's own bytes | 17.6 with a tenfold burst, and 15.6 with a fivefold one |
| Recording, on four threads | 4.3 µs of processor time a message, and 3.7 in the run that had the parallel collector |
| 400 nodes joining | 10 and 12 s |

We expected recording to cost what the simulator does, about 2 µs. It costs twice that, and we did not profile it.

## Checks against five real monitors

All ran on the same four cores, so the rates are small.

| Run | `verify` |
|---|---|
| 20 nodes, 15,000 a second, fivefold burst | 88 of 88 reported, no gap, at most 0.87 s |
| 400 nodes, 40,000 a second | 58 of 58, no gap, at most 1.8 s |
| 40 nodes, 20,000 a second, threefold burst, two monitors killed in it | 92 of 92, no gap, at most 3.0 s |
| The player, with its watcher, stopped for 14 s | A longest delay of 14.3 s, which checks the clock. `bench/burst` failed on the rate, on late reports and on gaps |
| 50 nodes, 200,000 a second, while other work overloaded the cores | 371 of 371, but 53% of triggers under a gap. The player held its rate, and the simulator then sent 29% of the same load |

That last pair was meant to show that a tape costs the monitors what the simulator's load does. It shows nothing of the kind, and must be repeated on quiet cores.

## Limits

- Every hop takes one round, and no node stalls or dies. All nodes' batches are due at the same moment.
- Monitors of 0.5.0 cannot read a tape's batches. A comparison with them must use `sim`, whose nodes did not deflate in that release.
- `FinishedBatch.moved` knows where a batch keeps its times. `PlayedNodeTest` compares played bytes with a live node's, and so fails if a new format moves them.

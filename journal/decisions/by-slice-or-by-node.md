# Linking by slice or by node

## The problem

The monitors must divide the linking of records. By slice, one monitor reads all nodes' pieces of 100 ms, so a send and its receive nearly always meet there.
By node, each monitor reads its own nodes all the time, pieces need not be gathered, and whatever crosses between nodes crosses between monitors.
The product divides by slice. That choice rested on a count of the other way's traffic, which had never been built. Slow hops were thought to favour it, since they cross slices too.

## The trial

[experiments/by-node](../../experiments/by-node/) plays one load both ways over TCP, with the engine's own linker. By node, a cause walk goes on at the monitor that has its next record, in rounds.
A receive goes one way, to the monitor that has its send. Both ways keep three copies of each piece.

With `--exhaustive`, every cell had the same parent, flags, senders and first receive both ways, on the reference load and on the awkward one.
The first comparison showed 5% apart, which was a wrong byte order in the experiment.

## What it gave

Five machines of 8 cores, at least 3 ms apart there and back, played 12 s of 1.5 million messages a second from 400 nodes. Each figure is the third turn's, in one run.
One thread of each process links and answers. The cells were equal both ways here too.

| | By slice | By node | By slice, awkward | By node, awkward |
|---|---|---|---|---|
| CPU, ns a message | 814 | 1,414 | 833 | 1,386 |
| Bytes a message: pieces, with their copies | 49.6 | 41.3 | 51.9 | 43.2 |
| Witnesses | 2.4 | 20.8 | 11.7 | 20.6 |
| Cells | 19.6 | 21.0 | 19.7 | 20.6 |
| All | 71.6 | 83.1 | 83.3 | 84.4 |
| Rounds, mean and most | 5.8, 6 | 7.9, 15 | 5.7, 6 | 12.4, 26 |
| From a slice's end to its cells, median | 245 ms | 86 ms | 215 ms | 80 ms |
| The same, the worst process's p99 | 392 ms | 164 ms | 327 ms | 166 ms |

The estimate of about 20 bytes by node was right. The guess that slow hops favour it was wrong: they even out the bytes, and leave the CPU as it was.

By node is faster from end to end, since five monitors link each slice at once. Its CPU figure may be somewhat high. It was still falling, from 1,651 ns in the second turn,
and its exchange has had no tuning. On one machine with two processes the figures were 346 ns and 548, which is about the same ratio.

## The choice

Linking stays by slice. It takes about 60% of the CPU, and the 160 ms that it loses are little against 10 s. Each of its rounds is with one other monitor.
By node each round is with all of them, so one slow monitor holds up every slice. The trial also leaves out a cost of dividing by node: a search for a path would go from
monitor to monitor at each hop, where now it crosses each slice once. Neither way was run on more than five machines.

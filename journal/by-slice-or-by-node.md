# Linking by slice or by node

## The problem

The monitors must divide the linking of records. By slice, one monitor reads all nodes' pieces of 100 ms, so a send and its receive nearly always meet there.
By node, each monitor reads its own nodes all the time, pieces need not be gathered, and whatever crosses between nodes crosses between monitors.
The product divides by slice. That choice rested on a count of the other way's traffic, which had never been built. Slow hops were thought to favour it, since they cross slices too.

## The trial

[experiments/by-node](../experiments/by-node/) plays one load both ways over TCP, with the engine's own linker. By node, a cause walk goes on at the monitor that has its next record, in rounds.
A receive goes one way, to the monitor that has its send. Both ways keep three copies of each piece.

With `--exhaustive`, every cell had the same parent, flags, senders and first receive both ways, on the reference load and on the awkward one.
The first comparison showed 5% apart, which was a wrong byte order in the experiment.

## What crosses

Five processes on one machine, 300,000 messages a second from 80 nodes, 6 s. These are counts, so the crowded cores do not change them.

| Bytes a message | By slice | By node | By slice, awkward | By node, awkward |
|---|---|---|---|---|
| Pieces, with their copies | 46.8 | 39.0 | 49.1 | 40.9 |
| Witnesses | 1.7 | 19.7 | 10.7 | 19.6 |
| Cells | 19.2 | 20.3 | 19.2 | 19.9 |
| All | 67.7 | 79.0 | 79.0 | 80.4 |
| Rounds, mean and most | 4.8, 6 | 5.5, 15 | 4.8, 6 | 5.8, 16 |

The earlier estimate of about 20 bytes and up to 15 rounds by node was right. Slow hops do close the difference, but do not reverse it.

## The choice

Linking stays by slice. It sends less, or the same, and each of its rounds is with one other monitor. By node each round is with all of them, so one slow monitor holds up every slice.
The trial also leaves out a cost of dividing by node: a search for a path would go from monitor to monitor at each hop, where now it crosses each slice once.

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


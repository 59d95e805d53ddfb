# Link by time slice, judge by key

## The problem

Every monitor read every record ([cluster-shape.md](cluster-shape.md)). Five checked about 113,000 messages a core-second, ten checked
76,000, and a tenfold burst was 90% unchecked. The cost of reading grew with the number of monitors, so no tuning could help.

The plan was to get there in nine steps, each with green tests. We wrote the engine anew instead, in one piece. Nearly every class
of the old one took "not in my log" for "did not happen", and we did not trust ourselves to find each place. The property test and
the verifier were kept as they were, and judged the new engine from outside.

## The choices

| Question | Chosen | Turned down, and why |
|---|---|---|
| What does a slice do about a slow node? | It waits, up to 5 s. Then the node's part is a loss, and a second pass checks it if it comes | Sealing early, with a third answer "later" for what depends on the node. Every search and every verdict would have needed that state. The price: one slow node delays all reports by up to 5 s |
| Who moves data? | The key owner asks, and asks again | Pushing cells. A takeover's replay and late checking would each have needed a path of their own |
| How does a verdict wait for an answer? | It throws, and the key is judged again when the answer is there. Answers are noted in the row | A fast path from tables beside a general path. That is each rule's logic twice |
| How is an actor named? | Each batch spells out its own names | Names that last for an epoch. A slice's owner sees only every fifth batch. Real agents then took 36 bytes a message, so they deflate, to 17 to 19 |
| How are old slices searched? | One index of 4 bytes an entry, and single pieces decoded on demand | Keeping them decoded, at 44 bytes a record |
| How many partitions? | 60, so that a set of them is one word | 240, which would balance 40 monitors better |
| What does overload drop? | A stretch of time, which stays on disk | Keys. Shedding keys saves no linking, which is half of the work |

The design that divides by node was **not built**, so the two were not measured against each other. The plan asked for that.

## What the first runs showed

The engine's benchmark was right at its first run: the planted bugs, and no gap. The property test then failed 10 cases of 2,500, and
reading found more. In all, about twenty silent misses and five false reports were fixed within the hour, most of them where a key
waited while something else changed ([keys-that-wait.md](keys-that-wait.md)). Restarting a verdict is simple only if all that it
reads stands still.

Nanoseconds a message in `bench/run reference`, five monitors' engines on one thread. The machine was crowded, and the same build
varies by a third, so only the profile's shares say what a change gained.

| Build | ns | Found by the profile |
|---|---|---|
| As first written | 1,190 | 11% adding up the sizes of decoded pieces in each turn; 9% counting open matches |
| Those two fixed | 990 to 1,090 | Walking causes, 12%: three cache misses a hop |
| A mark of the key in each record; hops read ahead, 64 at a time | 990 to 1,030 | |
| [Witnesses across slices](witnesses-across-slices.md) | 690 to 840 | Flat: linking 41%, judging 27%, and the rest the collector and the compiler |

**The benchmark hid the two faults that mattered.** Its hops take 1 ms and its clocks are exact. On real monitors both slow hops and
a clock error of 7 ms turned a tenth of the triggers into searches, and the cluster collapsed. See
[witnesses-across-slices.md](witnesses-across-slices.md) and [clock-falls.md](clock-falls.md). We should have put both into the
benchmark before tuning anything.

**Real monitors cost four times the benchmark.** The guess was that the network would add half. One of five monitors of 4 cores, at the
reference load, 45 to 60 s after its start:

| Threads | Share |
|---|---|
| Linking and judging | 50% |
| Network and relay | 18% |
| Sealing and answering questions | 7% |
| Compiler | 7% |
| Checkpoints | 6% |
| Collector | 5% |
| Ledger and disk | 5% |

So the engine itself is twice as slow there as in the benchmark. The compiler's directives are not the cause: with them the benchmark
took 690 ns, and without them 720. What is left is that each monitor works in short turns with cold caches. That was not tested.

The virtual machines also charged 3.4 s for each gigabyte at its first use, and 0.05 s afterwards. Runs on them first touch all memory once.

**Machines of 2 cores fell off a cliff.** Their tunnels could not carry the reference load. Pieces that were merely queued were sent
again and fetched from peers, 547,000 frames were dropped on one monitor, and the key owners stood idle: 99% was unchecked. Nothing
was false, missed or late.

That run also found a livelock that simulated time cannot show. An empty slice was sealed anew whenever the time had moved, and
linking takes one turn, so with all nodes silent it was never served.

**A takeover needs more slack than before.** The old standbys had judged all along. Now three monitors must replay up to 11 s while they
carry the load of five. On 4 cores they were saturated, and put the time aside, which left 75% unchecked. Giving a replay 30 s did not help there,
since it hardly gained at all. At half the rate there was no gap.

**Ageing became about a hundred times dearer.** Records do not point forward, so an excerpt's first effects are sought in every slice since: 800 of them.
Looking only at the first two seconds was not enough, since the steps that a chain shows are sought in the same way. `bench/run steady` showed it, and
we ran that last. [An archive](old-events.md) has since replaced ageing.

**The limit on reports was raised too far.** At 2,000 a second, one broken rule left 99% of all rules unchecked. At 300 only its own rule is, but
a late pass then loses reports to it too.

## What is left

- Fewer bytes between monitors: three copies of each piece, cells of about 70 bytes, and checkpoints in which nearly every row has changed.
- A chain is fetched one slice a round. That is our guess at why the report delay rose.
- Values are boxed, and rules are interpreted. The matcher is no nearer to Flink than before.
- The awkward load pays two searches for each ack that arrives by keyless messages, though the second could use the first.

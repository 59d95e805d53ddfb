# Linking real traffic

**Problem.** Linking a message of [the real load](real-load.md) took 700 ns in five monitors, where the hardware allows about 90 for a simulated one.
With slow hops the archive took 510 ns more, against 140 with quick ones.

## Where the time went

`LENGTH=60 bench/real KIND` at debb4629, one run each on an otherwise idle machine of 32 cores, with async-profiler in the monitors for the measured 20 s. These are ns a message.
The host withheld 714 core-seconds in the run of `fast`, and 47 in that of `slow`. The limits are [the roofline's](roofline.md), which counts 1.43 records a message. Here there are 2.44.

| Stage | Limit | `fast` | `slow` |
|---|---|---|---|
| Decoding: texts; the other columns; filling the slice's arrays | | 100; 101; 43 | 132; 125; 50 |
| Scanning and matching | | 150 | 150 |
| The keys of freed names | | 57 | 65 |
| Walks and cells | | 105 | 93 |
| The slice's index; the archive's keys | | 29; 46 | 33; 90 |
| **Linking in all** | | **701** | **796** |
| The exchange of witnesses, and answers | | 110 | 373 |
| **Linking and answers** | **90** | **811** | **1,169** |
| Judging and checkpoints, of which visits after answers | 90 | 905, 125 | 1,589, 169 |
| Sockets | 140 | 633 | 1,015 |
| The archive, of which merging keys; the log | 50 | 139, 53; 86 | 509, 305; 94 |
| **All** | **370** | **2,930** | **4,840** |

## What each change gains

Builds had a class loader each in one JVM, and linked the same 40 slices of 48 nodes in turn, on crowded cores. The figures are ns a message by the thread's clock, for three rounds.
Each row adds to those above it. The cells of the slice that was compared were the same, word for word.

| Change | `fast` | `slow` | The archive's keys in 1,000 messages |
|---|---|---|---|
| Before | 744, 629, 614 | 742, 747, 727 | 615 and 1,358 |
| A freed name's two numbers are read where they lie. Its record had been copied, and all its values made objects | 702, 589, 567 | 699, 711, 689 | |
| Four texts are hashed side by side. The hash is fixed, and each letter waits six cycles for the one before | 683, 567, 549 | 675, 682, 658 | |
| A busy node's recent records share the key by which the archive finds their followers | 690, 573, 556 | 679, 689, 665 | 530 and 688 |
| Reads of old results are found while their piece is in the cache, so that reading ahead passes them | 664, 547, 537 | 678, 688, 658 | |

So linking gains a tenth, and with slow hops the archive has half the keys to merge.

**What the shared key costs.** A question about an old record's followers may now open up to 12 slices in vain, where the piece directory then rules most pieces out.
A spare copy has no directory, so such a question reaches its limit on records sooner. Only records of the last 1.2 s, on nodes with 256 or more in the slice, share a key. A timer's set-up keeps its own.
Archives of 0.7.0 have a key for each record, and both are asked for.

## Designs that lost

These are from the engine alone, on a tape of 48 real nodes at a tenth of the real load's rate. Shares are of its profile, in which linking has 31%. Each is one run.

| Design | Finding |
|---|---|
| Decode only the columns that a walk reads | The index, the scan and the cells read all others but the steps, which take 0.4%. Not built |
| [Keep no decoded slice](../../experiments/undecoded-slices/README.md), and decode a piece when a question reaches it | Answers went from 2.1 to 5.3%, though questions reach only one piece in nine. Filling the slice's arrays, which it would save, takes 2.0% |
| Index a slice at its first question | 295 of 300 slices were asked, since a report follows its trigger's effects through its whole window. A late index would also need the slice decoded again. Not built |

**The limit of 90 ns is missed by about eight times on real traffic.** Linking there now takes about 620 ns, by the tenth gained here, and answers 110.

## What stands in the way

- **The profile is flat.** Apart from walks, no loop has over 5% of linking. Each record is written four times, and passes about fifteen loops of 2 to 4 ns.
- **Real traffic has more records.** Of its 2.44 a message, 0.65 are an actor's waits for one old future, which the lab makes before each send. All but an actor's first add no order, so the recorder could leave them out. That was not built.
- **A question about a slice that is no longer decoded costs a whole piece.** A record's clock, actor, step and values all depend on those before it, so reading one takes a pass over the columns anyway. Smaller pieces would mend that, and each has a legend.

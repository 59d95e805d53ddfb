# What a steady load costs, after 0.8.0

## The problem

`bench/monitors 1500000 400 75` gave 597,000 messages a core-second, and a million is wanted. A day of fixes since 92d3b95e8 had not been timed.

## What the fixes had cost

Two copies each of 92d3b95e8 and dd37c300a ran [side by side in one JVM](cost-of-judging.md#the-instrument), once, with the same report ids.

| ns a message | 92d3b95e8 | dd37c300a |
|---|---|---|
| The key owners' turns | 348, 336 | 360, 356 |
| Checkpoints | 48, 47 | 47, 46 |
| Linking and all else | 522, 509 | 522, 504 |

That is 16 ns, or 1% of whole monitors. It was not traced to a commit.

## The compilers

They took 160 of 1,740 ns. At a third of the rate, a log showed over 2,000 compilations on one monitor in the 25 s that count. Most were of methods that run once for a turn, an entry or a report, and had only then reached their thresholds.
Each [monitor of one cluster had its own options](../../experiments/options-side-by-side), at the full rate on a quiet machine of 32 cores. It is one run.

| Thresholds | Both compilers, ns a message | Their seconds since the start: quick; optimising | `keys` | `linking` |
|---|---|---|---|---|
| As before: a tenth for twelve packages | 160, 168 | 10.9, 10.6; 18.2, 18.0 | 422, 438 | 372, 362 |
| A tenth for all but the linker's, the rows' and the batches' code | 91 | 12.5; 20.3 | 442 | 357 |
| That, and a fiftieth for code that is never optimised | 92 | 14.9; 20.6 | 434 | 396 |
| A quarter for all, with that fiftieth | 115 | 13.0; 20.9 | 433 | 383 |

[We had turned low thresholds down](longer-periods.md#the-compilers), since linking was then a sixth dearer. That did not repeat. At 500,000 messages a second, linking took 490 ns with a tenth for all code, and 495 and 476 with the exceptions.
So **all code has a tenth,** and one option replaces twelve. Sharing a core with the old thresholds, the linker then took 400 and 416 ns against 404 and 407, and the key owners' turns 408 against 427.

**This gains about 70 ns in a monitor's second minute, and nothing once it has run for long.** The same methods are compiled, only sooner.
A cold start costs about the same. These are the core-seconds of monitors in one cluster on four cores, under 150,000 messages a second from the first moment, without the optimiser, which yields to all else.

| | Until it is ready | After 15 s of load | After 40 s | The optimiser by then |
|---|---|---|---|---|
| As before | 17.1, 16.3 | 25.6, 24.1 | 45.7, 42.9 | 9.8, 8.6 |
| A tenth | 15.7 | 25.7 | 42.5 | 11.1 |

## Lambdas

The quick compiler has no instruction for the way in which the JDK makes a lambda that captures a value, so each one was a call into the JVM. In a loop that took 65 ns, and takes 7 if the JDK's method is left to the optimiser.
It was 53 of 3,400 ns in a profile at 500,000 messages a second. At the full rate no gain showed beside the noise. A cold monitor runs all its code from that compiler.

Our first version kept the optimiser from inlining that method too, and lambdas that it had removed came back as objects.

## Linking

Copies of the linker had a class loader each in one JVM, and linked the same slices in turn, at 600,000 messages a second. Their cells, outlines and indexes had equal checksums. Two copies of one build agreed within 1%.

| Change, by itself | Before | After |
|---|---|---|
| The scan finds causes in a loop of its own, and reads a record's last word once | 411, 423, 414 | 396, 412, 404 |
| A node's legend is read ahead. It had left the cache since that node's last piece | 396, 412, 404 | 391, 405, 399 |

The scan's one loop had 165 instructions for a record, and ran at 2.7 a cycle. So the linker is short of instructions more than of memory.

These were each 3 to 6 ns in a profile, and were not timed by themselves:

- A slice keeps its largest clock error, where each linking read the headers of eight slices.
- Streams became loops where they ran for each edge, row, question or answer.
- The median of the round trips is worked out when it changes, and a node is found in the roster with no search.

With all of those, the linker gained less than the first two had by themselves. Each figure is the mean of two copies, over three rounds of one run.

| Load | Before | After |
|---|---|---|
| Reference | 385 | 372 |
| A hundred rules | 633 | 617 |
| Text ids and slow hops, at 200,000 a second | 531 | 526 |

## What failed

| Tried | Outcome |
|---|---|
| Huge pages for the JVM's classes and for `malloc`, by `MADV_COLLAPSE` on two of five running monitors | `keys` 130 and 124, against 128, 120 and 127. We had blamed page walks for the 4% that calls through interfaces take |
| Huge pages for `malloc` alone, at the full rate | `keys` 421 against 399 |
| No safepoints in counted loops, and no AVX-512, at the full rate | Nothing. In the linker alone it seemed to gain a tenth, until the variants shared one core |
| No unrolling; no spilling to vector registers; the usual limits on traps | Within 2% of linking |
| Uncompressed references | 3% of linking, in one run. Not taken, since the heap's accounts assume small ones |
| The JVM's usual inlining, at the full rate | The same `keys` and `linking`, and the optimiser 345 ns against 130 |
| The parallel collector, at the full rate | The same `keys` and `linking`, and the collector 96 ns against 22 |
| One predicate for all blindspots in place of a lambda for each, and calls through a class in place of an interface | The key owners' turns 365 and 384, against 366 and 370. The profile had shown 17 ns there |
| Asking a key's equal questions once | Not built. Its triggers' searches look alike, but only 48 of 5,742 questions were repeats |

## What stands in the way of a million

**The target is missed.** The changes above add up to about 90 of 1,740 ns, and a million needs 740. They were not timed together in whole monitors for this entry.

The first column is rounded from monitors with the old options, in the two runs at the full rate. The second is what five monitors took at 50,000 messages a second, divided by the full rate.
That was one run on four cores of a crowded machine, where the same linking takes about a third longer.

| Threads, ns a message | At the full rate | With a thirtieth of the load | The limit |
|---|---|---|---|
| Judging, and making checkpoints | 450 | 120 | 65 |
| Linking and answers | 450 | 70 | 90 |
| Between monitors | 250 | 95 | 95 |
| The ledger, the API and the lookout | 160 | 150 | 0 |
| Agents | 115 | 60 | 45 |
| The archive | 100 | 30 | 20 |
| The log, storing checkpoints and the collector | 80 | 30 | 55 |
| The compilers | 160, and now about 90 | | 0 |

- **About 400 ns go by the clock, and not by the message,** by that column. The five monitors wake over 3,000 times a second, each time into cold caches. Even under the light load a turn of the keys takes over a millisecond, with or without the optimiser.
  Only fewer turns would help, and a report's delay is already 1.7 s of the 2 allowed.
- **One flow in a thousand takes about a sixth of all time,** by our sum of its parts in a profile. In 22 s of the engine at 600,000 a second, 762 keys waited for 3,150 rounds of questions, and each round judges its key again from the top.
  Four rounds in ten ask what follows a record, mostly for a chain. Records do not point forward, so that takes a round for each slice that it crosses.
- **Linking and visits are instructions, spread thin.** No method has over 7% of the linker, and the visits are as flat. No option of the JVM moved either beyond the noise.

With no cost by the clock and no compilers, a message would still take about 1,180 ns. So a million needs a longer delay, and also a design that does less for each record. We found none that keeps every answer.

## All together

`bench/monitors 1500000 400 75`, in turn on an otherwise idle machine of 32 cores. Every run that ended had all its violations in time, no gap, and a p99 of 1.4 to 1.5 s.

| Messages a monitor core-second | Seed 8851 | 8852 | 8853 |
|---|---|---|---|
| 92d3b95e8 | 458,954 | 563,574 | 609,699 |
| 592851e5e | 465,849 | 767,399 | Cut off by our limit of time |

The machine's speed drifted by more than the changes should gain, so no gain is proved.

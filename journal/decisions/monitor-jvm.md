# A monitor's collector and compiler

All figures are single runs on a shared 32-core virtual machine with JDK 17, where the first touch of memory is dear.

## Where the CPU went

By thread, from `/proc`, five monitors at 15,000 messages a second used 1.40 cores in their second half-minute: the compiler
0.53, the ledger with its gRPC about 0.45, the engine 0.20, the network 0.09 and the collector 0.05.
[Rounds](ledger-rounds.md) cut the ledger's share. This is the rest.

## The collector

The parallel collector had been chosen for its cheap barriers. But it copies each 32 MB slab of the step log, and it grows
the heap by full collections. A monitor that is silent for 1.2 s is taken for dead.

One monitor on two cores, a 3.2 GB heap sized as on an 8 GB machine, 400 nodes and 350,000 messages a second:

| | Core-seconds | Full collections | Longest pause | All pauses |
|---|---|---|---|---|
| Parallel, growing | 69.7 | 11 | 373 ms | 4.7 s |
| Parallel, full heap from the start, early tenuring | 64.5 | 0 | 194 ms | 1.7 s |
| G1, full heap from the start | 70.2 | 0 | 69 ms | 0.7 s |

`bench/run reference --seconds 40` with a 6 GB heap. The rows of a pair ran at the same moment, on two cores each.

| Pair | | User, system seconds | Longest pause |
|---|---|---|---|
| | Parallel, growing, in the run that also recorded the load | | 1,200 ms |
| 1 | Parallel, full heap | 41.6, 9.3 | 542 ms |
| 1 | G1 | 43.2, 12.2 | 70 ms |
| 2 | Parallel, full heap | 42.0, 9.8 | 526 ms |
| 2 | G1 | 42.3, 12.3 | 57 ms |
| 3 | Parallel, full heap, no huge pages | 43.9, 10.8 | 634 ms |
| 3 | G1, 2 MB regions, no safepoints in counted loops | 42.9, 13.3 | 75 ms |
| 4 | Parallel, full heap, 512 MB young | 55.2, 10.0 | 407 ms |
| 4 | G1, as in pair 3 | 57.2, 12.7 | 85 ms |

A small program that fills a 12.8 GB heap as the step log does paused for up to 871 ms under the parallel collector with a
full heap, and up to 253 ms under G1.

G1 was chosen, though it is not the cheapest: 1 to 4% more user time buys pauses that do not grow with the heap. Its
`reading_ns` looks half as high again while the step log fills. We take that for page faults that have moved out of the
pauses, since user time hardly differs. Regions are 1 MB because a slab is a power of two plus a header, and so wastes most
of one region. In a 128 MB heap G1 ran near its end, with 119 MB live against 103, so the least heap of `up` is now 256 MB.

Not tried: ZGC, whose load barriers would sit in the engine's loops, and touching the heap at the start, which would make
five idle local monitors take all their memory.

## The compiler

In a monitor's first 70 s, 44% of the optimising compiler's time went on the engine and the wire format, 14% on JSON and
times, and 13% on class loading and generation. Five monitors at 15,000 messages a second, over the whole run:

| | Compilers | All |
|---|---|---|
| As it was | 52 s | 100 s |
| Ratis, Jetty, Jackson and the ledger get only the quick compiler | 45 s | 97 s |
| Netty, the monitor and much of the JDK too | 30 s | 83 s |
| Ten times the thresholds for optimising | 29 s | 92 s |

The last two save most at the start, but slowed the network thread from 0.06 to 0.10 and 0.14 cores, and the thresholds the
engine too. A monitor runs for weeks, so `monitor.directives` first listed only what no message passes through. Two single monitors
side by side, with and without it, used 29.4 and 34.7 core-seconds, of which the optimiser 11.4 and 15.8. We feared for
bursts of gaps, which are mostly JSON: `GapBurstBench` took 22 core-seconds with it and 27 without, in a cold JVM. A warm one
was not measured. The gain is a few seconds for each start, and none after.

## Less inlining

In the audit's `burst`, where a monitor has 0.8 of a core, the optimiser took 0.2 to 0.3 of a core for over a minute and
the engine got 0.15. I spent four runs on the overload policy before looking at that. Single compilations took up to 2 s
there, since the engine's small methods all inline into each other.

`bench/run reference --rate 400000 --nodes 40`, each run on one core of a busy machine. Runs in one group ran side by side.
Figures are nanoseconds of process CPU for a message.

| `FreqInlineSize`, `InlineSmallCode`, `MaxInlineLevel` | First 10 s | Seconds 80 to 90 |
|---|---|---|
| Group 1: the defaults | 3,460 | 652 |
| Default, 1000, default | 2,778 | 622 |
| **120, 1000, 9** | 1,744 | 622 |
| Group 2: **120, 1000, 9** | 1,632 | 802 |
| 70, 500, 6 | 1,338 | 942 |
| 120, 1000, 9, and no uncommon traps | 1,767 | 874 |
| Group 3: the defaults | 3,557 | 837 |
| **120, 1000, 9** | 1,681 | 814 |

The middle setting halves the start and costs nothing that these runs can see. They cover the engine only: a warm
monitor's network thread was not compared.

## A list of what may be optimised

In `burst` the optimiser still took a seventh of the four cores, and its log showed that only about a fifth of that went on the engine.
So the list was turned round. A method that is denied the optimiser is not inlined either: a first, short list left out
`ScopedMemoryAccess`, and every read of the state became a call, 9% of the engine's time.

The first loss takes branches that compiled code has left out, and the engine then ran at a fifth of its pace for 3 s. Without
uncommon traps that was shorter, but the optimiser was busy for 25 s at the start and not 10, and in three runs of four most monitors skipped
before any burst. A limit of one trap a method is the compromise. It was chosen on one run, and its effect is within the noise.

`bench/run reference --rate 400000 --nodes 40 --seconds 150`, from second 60. Single runs differed by 20% with the core that they
got, so each variant shared one core with the old options, three times:

| | Process time against the old options |
|---|---|
| An earlier version of the list | +1.1%, +3.0%, +2.1% |
| That, and no uncommon traps | +6.0%, +6.6%, +6.1% |

The final list adds `ArrayList` and other parts of the JDK that the engine calls. It and the limit of one trap were not measured so.
The network thread takes about a quarter more than before.

## Did it cost the reference load?

At a8621a9 five monitors of 2 cores left 29% of the reference load unchecked, two hours after afa1aed had left none on other hosts. I
suspected the allow-list. A build from before all of this work then made 2,739 gaps on the same five machines in a run a third as long, so
the hosts were the larger part. On one machine, side by side and once, afa1aed took 434 core-seconds and a8621a9 took 455. The new code with
the old compiler options had four gaps there, and so gave no figure. The 5% may be real, and is not traced. The lesson is about the
margin: a run that passes with every core busy says more about its hosts than about the code.

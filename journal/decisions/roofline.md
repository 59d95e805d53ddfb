# The hardware's limit for one message

## The problem

Five monitors spend over 3,000 ns on a message, the engine's benchmark under 1,000, and the goal is 1,000 in all. [Earlier work](cost-of-a-message.md) tuned the engine
without knowing what the whole path must cost, or which part is furthest from that.

## What the hardware takes

Small C loops, once each, in CPU time on an AMD EPYC virtual machine that other work kept busy.

| Operation | Cost |
|---|---|
| A cache miss in 512 MB, that the next read depends on; among independent reads | 240 ns; 12 ns |
| Copying from memory | 0.07 ns a byte |
| A varint of random length, by a loop over its bytes | 6.5 ns |
| TCP on loopback, both ends: 64 KB at a time; 64 bytes | 0.22 ns a byte; 8 µs |
| AES-GCM, both ends, from a profile of two monitors' networks | 0.14 ns a byte |
| Writing a file through the cache; past it | 0.45; 0.06 ns a byte |

## The limit, and the measured cost

A message of the reference load is 21 bytes in a batch. Monitors receive 160 bytes for it, and write 63 to their logs, 50 to checkpoints and 88 to archives. It makes 0.26 cells.
The counts of varints and misses are estimates from the code. The measured column is `bench/monitors 1500000 400 54` at 9f079570, on a quiet machine of 32 cores, in the better of two runs.

| Stage, and its threads | What it cannot avoid | Limit, ns | Measured | Distance |
|---|---|---|---|---|
| Judging, and making checkpoints (`keys`) | 0.36 visits, each with 7 independent misses and two copies of a row | 65 | 766 | 700 |
| Between monitors (`network`) | 140 bytes, sealed, sent and copied twice; 4,300 wakings a second | 95 | 603 | 510 |
| Decoding, linking, indexing and answers (`engine`, `slices`) | 10 varints and 2 independent misses | 90 | 592 | 500 |
| Agents, and holding pieces (`exchange`) | Three small packets a batch; 63 bytes checked and copied | 45 | 451 | 405 |
| The optimising compiler, in the second minute | | 0 | 168 | 170 |
| The ledger, the API and the collector | | 0 | 153 | 155 |
| The archive | 88 bytes, copied twice and written past the cache | 20 | 112 | 90 |
| Storing checkpoints | 50 bytes through the cache | 25 | 112 | 85 |
| The log (`store`) | 63 bytes through the cache | 30 | 32 | 0 |
| **All, with threads that ended** | | **370** | **3,100** | |

So the hardware would allow 2.7 million messages a core-second, and the monitors are eight times away from that. No stage has a quarter of the distance.
The other run took 4,200 ns, as the machine's first: its checkpoints, log and collector cost four to eight times as much, which we take for the first use of its memory and disk.

**Much of the cost comes from being five.** One monitor alone, with TLS at 500,000 messages a second from 60 nodes, took 1,260 ns, or 790,000 messages a core-second. It relays nothing,
has one copy of everything, and its questions cross no socket. Its slices are also a third of the size, so this is no exact comparison.

**The network is paid by the waking as much as by the byte.** Two networks in one process moved large frames for 1.7 to 2.7 ns a byte, of which the cipher was 6%. Real monitors
pay 4.3. At 20,000 messages a second from 20 nodes, the network and exchange threads still took 0.22 cores. Many of the small messages are questions: the engine asks about 40 for each report.

## What was tried

Variants of the engine shared one core with their baseline, in `bench/run reference --rate 500000 --nodes 140`. Such pairs mostly agree within 2%, where runs on neighbouring cores differed by 20%.
The rows on whole monitors are single runs of the command above, with no gap but without `verify`. It gave 323,000 before the first two changes and 330,000 after them.

| Change | Gain by itself | Kept |
|---|---|---|
| [Wait longer for slow events](slow-hops.md) | Half, with hops of 200 ms. None on the reference load | Yes |
| Read rows ahead for the census and for checkpoints | 1.6% of the engine, whose benchmark takes no checkpoints. In monitors, `keys` went from 766 to 748 ns | Yes |
| Give Netty, the monitor and more of the JDK to the optimising compiler | `network` and `exchange` from 1,050 to 870 ns, and 345,000 in all. But with a somewhat shorter list, at a light load, five monitors took 147 core-seconds for their first 80 s, and not 130 | No: a cold start is when monitors have least to spare |
| The parallel collector | 357,000 | No: its [pauses](monitor-jvm.md) |
| A young generation of 256 MB, to stay nearer the cache | 313,000 | No |
| Replace the judge's tools while they are young, so that G1 needs no fence when a reference is stored in them | 1% or less, even with early tenuring | No |
| All of `java.lang`, `java.util` and `java.nio` for the optimising compiler | 1% of the engine | No |
| Netty's pooled allocator | 7% worse, for two networks in one process | No |
| Hand the engine's messages to it from the network thread, which spares two of a question's eight wakings | `exchange` 11% less in one pair, in which untouched threads took up to 5% less too. Nothing in a pair on saturated cores | No: under 1% of the whole |

With all else that changed in the engine meanwhile, its benchmark on the reference load stayed within 1% of 9f079570.
[Three runs each](#whole-monitors-before-the-data-path-was-rebuilt) of whole monitors then differed by up to 17% for one commit, so of the single runs above only the threads' shares say much.

Two guesses were wrong. We took the parallel collector's gain for G1's fences, and removing those gave nothing. And we expected a few large methods behind the compiler's cost. In a cold cluster's first 85 s, the
two compilers took 38% of all time, and the code that runs only once a turn was about a seventh of the optimiser's share.

## Worked out and not built

| Idea | Would save |
|---|---|
| Pack a checkpoint's words against recent ones | About 65 ns |
| Send confirmations of pieces in the heartbeat's write | About 15 ns |
| Turns at most every 10 ms and not 4, so that more questions share a message | Perhaps 100 ns, for a later report |

## What is left

Tuning of this kind can find perhaps a fifth. A million messages a core-second would need all three of these, and each is a new design:

- **Judging compiled for each rule.** A visit now parses a row, interprets each trigger and packs the row again. Even alone, a monitor spends about 590 ns there.
- **A path between monitors with one thread and no framework.** A question wakes eight threads, and a piece four.
- **Fewer, larger exchanges with agents.** Each batch costs a ping, a pong and itself, about 170 µs in all, however few messages it holds.

## Whole monitors, before the data path was rebuilt

The monitors probably spent more on a message than at 0727cba5. Of [two comparisons with 0.2.0](cost-of-the-fixes.md#speed), the later had 28% fewer messages a core-second
and the earlier as many. The runs' ranges overlap in both.

```
bench/monitors 1500000 400 54
./causeline bench --reference --tls --nodes 140 --rate 520000 --seconds 60 --memory 8g
```

The first runs the reference load on five monitors, and takes their CPU time over the last 18 of its 74 s. The second takes all of it, from a cold start.
Two commits took turns on an otherwise idle AMD EPYC virtual machine of 32 cores, which also ran the simulator. In every run `verify` found each violation reported in time, and no gap.

| Messages a monitor core-second | Round 1 | Round 2 | Round 3 | Median | Delay, p99 |
|---|---|---|---|---|---|
| Warm, 4baaee8b | 359,663 | 331,589 | 307,731 | **331,589** | 0.86 to 0.87 s |
| Warm, 9f079570 | 237,763 | 319,938 | 312,339 | 312,339 | 0.88 to 1.67 s |
| Cold, 4baaee8b | 147,466 | 147,752 | 148,057 | 147,752 | 1.37 to 1.48 s |
| Cold, 9f079570 | 123,140 | 145,073 | 151,148 | 145,073 | 1.14 to 1.87 s |

The two commits' ranges overlap, so these runs show no gain. Round 1 of 9f079570 was each machine's first run, which is slow, and in the cold one the simulator fell 1.3 s behind.
Release 0.6.0 checks [about a tenth fewer messages a core-second than 0.5.0](cost-of-crossings-and-tentative-steps.md), in runs whose simulated nodes also deflate their batches.

## After the data path was rebuilt

All runs are `bench/monitors 1500000 400 75` on quiet machines of 32 cores, with new seeds, and with no gap or wrong answer. The machines differ by about a tenth,
so only a row's own runs compare. Each change's entry has what it gained by itself, where that was measured.

| Commit, and what it adds | Thousands of messages a core-second | Taking turns with |
|---|---|---|
| a94f4eac: [totals](totals-less-often.md), [the quick visit](quick-visit.md), [packed checkpoints](packed-checkpoints.md), [columns](batches-as-columns.md) that are still deflated | 342, 372, 342 | abc8346f: 232, 262, 244 |
| 4593ae9c: no deflating, [rounds](reading-in-rounds.md), [a leaner linker](leaner-linker.md), [a smaller archive](a-smaller-archive.md) | 469 | |
| 7ecbc587: fewer visits and turns | 522, 511 | Itself with huge pages for `malloc`: 476, 510. Not kept |
| daf4be19 | 526, 455, 514 | 00d70a08: 269, 303, 305 |

These are the last row's third pair, in ns a message. The limits are those above, so they still assume the larger batches.

| Stage | Limit | 00d70a08 | daf4be19 | Distance |
|---|---|---|---|---|
| Judging, and making checkpoints | 65 | 867 | 538 | 470 |
| Decoding, linking, indexing and answers | 90 | 582 | 450 | 360 |
| The ledger, the API and the collector | 0 | 367 | 200 | 200 |
| The compilers, in the second minute | 0 | 141 | 159 | 160 |
| Between monitors | 95 | 579 | 246 | 150 |
| Agents, and holding pieces | 45 | 450 | 189 | 145 |
| The archive | 20 | 133 | 98 | 80 |
| Storing checkpoints, and the log | 55 | 144 | 57 | 0 |
| **All** | **370** | **3,280** | **1,940** | |

So the monitors are five times from the limit. The profile is still flat. One of 1c6dfadc at the full rate, on crowded cores, had 2,990 ns in all, and these parts:

| Part | ns |
|---|---|
| Visits with news; by timers | 330; 105 |
| Visits after answers, of which step windows' searches take 41 and reports 37 | 129 |
| Matching and scanning; decoding; witnesses' walks | 183; 143; 121 |
| Writing to other monitors; pongs | 179; 54 |
| Applying the ledger's entries | 113 |
| The archive's merging; its appending | 70; 67 |

| `bench/burst`, one run each | Factor | Under a gap | Late answers | Delay, p99 |
|---|---|---|---|---|
| abc8346f | 3 | 50% | 0 | 7.2 s |
| abc8346f | 5 | 39% | 174 | 12.0 s |
| 4593ae9c, the machine's first run | 5 | 77% | 36 | 9.6 s |
| 4593ae9c, its third run | 10 | 0 | 0 | 6.9 s |
| 7ecbc587, the machine's first run | 5 | 0 | 0 | 1.9 s |
| 229b9b4f, the machine's first run | 10 | 78% | 984 | 12.1 s |
| 7412437f, the machine's first run | 5 | 0 | 0 | 1.7 s |

4593ae9c failed the fivefold burst and then passed the tenfold. In the failed run the kernel had 22% of all cores, which we take for the first use of that machine's memory.
Monitors now [take their memory ahead](memory-ahead-of-a-burst.md). Why 36 of that run's answers came after 10 s was not found.
The tenfold run that passed left 13% of the machine idle. The one that failed has no profile. Its first late answers were to triggers of the burst's last 3 s, and the latest took 14.1 s.

## After agendas and a leaner linker

dadb07da gave 485, 573 and 549 thousand messages a core-second, taking turns with 00d70a08 at 227, 337 and 299. The medians' ratio is 1.83.
In the last run judging took 476 ns, linking and answers 313, the network 239, the ledger, the API and the collector 211, the compilers 191, agents 128, the archive 97, and checkpoints and the log 50.
That is 1,820 in all, with threads that ended, and still five times the limit. Some of those threads were linking, so its figure is too low.

## Later bursts

Each is `bench/burst 10` with a new seed, as a new machine's first run.

| Commit, and what it adds | Under a gap | Late answers | Longest delay |
|---|---|---|---|
| bd26883b | 75% | 595 | 11.2 s |
| 3f272ac5: [an open gap under overload](open-gap-under-overload.md), and [less feedback](what-feeds-on-itself.md) | 81% | 0 | 8.8 s |
| e1871153: six collector threads, and pieces kept for questions | It collapsed too, and `verify` was killed | | |
| 29f43675: the whole heap is touched ahead, not 70% | 0 | 0 | 7.0 s |

Each failed run carried the full rate for 10 to 20 s, and then stalled with idle cores. We first blamed a full budget, and then the collector, whose longest pause proved to be 0.7 s.
The first use of the heap's last part fits, and so does the earlier pass on a machine that had run before. But the last row has other changes too, and is one run.

## A last pass

[Calm rounds](calm-rounds.md) and [less compiling](less-compiling.md) have entries of their own. These are the smaller changes, in ns a message, from five monitors of 2.5 GB on 8 cores.
Where monitors of one cluster ran different builds, the figures are theirs. **All are single runs.**

| Change | By itself | Kept |
|---|---|---|
| With the hint for older steps, an actor's steps are walked once, and within their piece | A profile had 26 for the second walk, and the next has none | Yes |
| The records at which walks end are read ahead | `linking` 394 and 371, against 395, 396 and 399 | Yes, though near the noise |
| The next free blocks for rows are read ahead | `keys` 480 and 489, against 476 and 495 | No |
| TLS seals 128 kB into one buffer | The network 248 to 259, against 246 | No |
| Holders and live monitors are worked out once; a distance is spelt without `String.format`; a checkpoint's part is copied once less | About 4, 4 and 2 in the profile before. Not measured after | Yes |
| No unloading of classes while marking, and a tenuring threshold of 2 | The collector 147 and 89, against 187, 182 and 127 | No: not tried in a burst |

Whole clusters took 2,056 ns before all this and 1,675 after it, without the collector, in one run each. But threads that were not touched fell by 12 to 15% too, so that pair shows little.

With such small heaps the collector takes 150 to 200 ns, since over 45% is live and a large array then starts a marking. A message allocates 516 bytes, nearly all as copies of frames, pieces and checkpoints.

| Not built | Why |
|---|---|
| Agents send four slices at a time, for perhaps 50 ns | It takes a sixth off the time after which an agent leaves a slow monitor |
| Checkpoints every 10 s while calm, for perhaps 45 ns | Decoded slices are kept for 7.5 s, so a replay would lack witnesses |

The profile is as flat as before. Apart from the kernel's switching of threads, nothing in it has over 2%.

## With calm rounds and less compiling

25bb50b4 and 0.5.0 took turns on a quiet machine of 32 cores, with seeds 9311 to 9313.

| Messages a core-second | First | Second | Third |
|---|---|---|---|
| 25bb50b4 | 557,364 | 578,136 | 466,339 |
| 0.5.0 | 233,029 | 289,024 | 286,228 |

The medians' ratio is 1.95, where we had expected 2.05. The host withheld cores in 0.5.0's first run and in the other's third, for 19 and 10 core-seconds.
The second run's 1,730 ns are 4.7 times the hardware's 370: judging 482, linking and slices 231, network 228, ledger and other 171, compilers 142, exchange 132 and the archive 97.
The delay's p99 rose from 1.4 to 1.8 s.

At c8f444fa, `bench/burst 10` with seed 9321 failed by 9 triggers, which were checked late. The host took up to 8% of the cores near the burst's end, where the one incident lay.
`KILL=2 CORES=4 DELAY_MS=5000 bench/burst 1` passed with a longest delay of 4.5 s, where two runs before the calm rounds had 4.1 and 3.8.

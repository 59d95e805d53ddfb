# What a sweep of random cases costs

A million property cases and 10,000 seeds of the simulation were to run in 27 minutes on about ten shared cores. That allows some 10 ms a case.
**This was not reached.** A case takes 80 to 100 ms of a crowded core once the JVM is warm, and a seed of the simulation about 2 s.

We expected large buffers for each case, the collector, or the harness. It is none of them. These shares are from the second three minutes of a run on two cores:

| Where | Share |
|---|---|
| The compilers | 37% |
| A key owner's turn, without its slices and keys: a dozen loops over its partitions | 23% |
| Slice owners and archives | 13% |
| Partitions taking slices, most of them with no key | 9% |
| Judging keys, with searches and chains | 8% |
| Drawing the case, and the verifier | 6% |
| The collector and the rest of the JVM | 2% |

No method of ours has more than 2.2% by itself. The simulation's profile is as flat. The costliest tenth of 100 cases took 47% of the time.

| Option | Result |
|---|---|
| **Less inlining, as in the Maven build, and more compiler threads** | Kept. The first 3,000 cases took 355 core-seconds in place of 590. Later thousands took 90 to 102, against 79 to 147. One run each, on different seeds, and only the slower ran under the profiler |
| Only the quick compiler | 337 ms a case |
| JDK 25 with compact headers | 694 core-seconds for the first 5,000 cases, against 856 on JDK 17, in one run. The product's JDK is the better one to test |
| Running only the partitions that have keys | Not built. It would save a third at most, and stop checking the gaps and the progress of the others. [One such bug](../bugs/gaps/late-pass-kept-its-stop.md) was found that day |
| Leaving out the costly twists | Not built. They are the long losses and slow networks, where the bugs are |

Two things made sweeps more useful. A case hangs only after 60 s of its own processor time: by the wall clock a busy machine gave 11 hangs in about 110,000 cases.
And one run can take seeds from several ranges. Killed containers, unequal clocks and collections each have their own, which a sweep of one range never draws.

## The last sweeps of 0.8.0

They had one crowded core each, so they fall far short of the 100,000 cases and 3,000 seeds that were asked for.

| Build | Property cases | Runs of the simulation |
|---|---|---|
| ccd5a1958 | 4,000 | |
| 91a9b1b96 | | 189 |
| From b39001f2b to just before 13df2602d | 2,000 | 81 |
| 13df2602d | 12,000 | 297 |

Of each nine runs of the simulation, four had usual faults, and one each a calm cluster, late nodes, full logs, a takeover while behind, and [overlapping faults](../bugs/gaps/churn-missed-one.md#the-simulations-churn).
No case or run had a false report or a miss. Two runs showed a fault of the oracle, and one of those then [a gap that errs wide](../bugs/gaps/gone-and-unread.md).
Ten cases had [a late report, a missing suspect or match, or a needless suspect](../bugs/gaps/rare-seeds.md). The nine of those that were run on ccd5a1958 fail there too.

# Warm starts

## The problem

After a restart of all five, `bench/surge/restart` had late reports for a minute, and the target is 10 s. On a crowded machine, with a core each, the ledger was back after 14 s and the partitions after 20 s. The quick compiler took a quarter of each core throughout.

## The design

`causeline warm-up` runs three monitors through a start, a load and a takeover, and has one JVM save its classes in the installation. Monitors use that file if it is there.

| Rejected | Why |
|---|---|
| Each monitor makes the cache when it first runs | A JVM writes one only as it exits, or in a pause of seconds. A second JVM beside it could pass a container's limit |
| The release holds it | It fits one JDK and one set of file dates |
| The build makes it | It takes over a minute |

## Measured

One monitor on a crowded core, one run each, in core-seconds. The load was 70,000 messages a second for 10 s.

| JDK | Cache | Until ready | The engine, by the end | The quick compiler, by the end |
|---|---|---|---|---|
| 17 | None | 11.9 | 12.7 | 8.9 |
| 17 | **Class archive** | 8.6 | 12.6 | 8.5 |
| 25 | None | 13.1 | 14.1 | 9.9 |
| 25 | AOT cache | 10.4 | 8.9 | 12.4 |

From that I expected the AOT cache to win. Then `bench/surge/restart`, at 837,000 messages a second on quiet cores, one run each:

| JDK | Cache | Ready after | Late for | Greatest lag in the cold start |
|---|---|---|---|---|
| 17 | **Class archive** | 16.5 s | 60.6 s, which is the rest of the run | 8 s, and 99.9% in time |
| 25 | AOT cache | 42.2 s | Stopped, 92 s behind | 29 s |
| 25 | AOT cache, and the optimiser at nice 7 in place of 15 | 31.2 s | Stopped, 106 s behind | 42 s |

With the AOT cache the quick compiler took 31 to 44% of each core, even after 42 s, when it takes 5% on JDK 17. The JVM probably compiles all that the training ran, ahead of the work. Shares also moved needlessly in those two runs, as in [the other surges](what-the-surges-measured.md).
JDK 25 with no cache, or with a class archive, was not run under that load, so the JDK itself may share the blame. The AOT cache is in `experiments/aot-cache`.

**The target is missed, and the figure is no better than 0.7.0's 55 to 60 s.** After the restart, cold monitors judged about two fifths of the load, and never caught up. The same load had been caught up with in the cold start, within 35 s.
What differs is the backlog: taking it in, reading it from the disk, and late passes for nodes that were declared silent meanwhile. That run left 11 of 2,627 violations as suspects, and had 248 answers after 10 s.
The optimiser got 3 to 4% of the cores in it. A higher priority for it on JDK 17 is the next thing to try.

# Where the time goes

## The instrument

Every monitor notes when each [phase](../../engine/src/main/java/io/causeline/engine/host/Phase.java) of a slice ends, in a ring of 65,536 entries: one for each piece, partition or report.
`GET /api/v1/phases` gives those, with what Linux has counted for each thread. `bench/phases` reads all monitors, local or not, and prints the tables below. `PHASES=1 bench/monitors` ends with it.

- A time is counted from the slice's end, in cluster time. "Half", "90%" and "last" rank the nodes, partitions or monitors of one slice, and the table has the median slice.
- **Computing, sending and disk** are the processor time of the threads that do those, their system calls included. The ledger counts as computing.
- **Waiting for the disk** is the time in the turns of the log, the archive and the checkpoints in which they neither ran nor stood in a run queue. The ledger's syncs are not in it.
- **Waiting for a core** is the time in run queues, summed over all threads.

## The first table

`PHASES=1 bench/monitors 1500000 400 75` at 76e28096: the full reference load, on five monitors that share a quiet virtual machine of 32 cores with the simulator. It is one run, of which these are the last 22 s, or 203 slices.
All 4,071 violations were reported in time, with no gap.

| Phase ends, in ms | Of | Half | 90% | Last | Last, in the worst 1% of slices | It waited for |
|---|---|---|---|---|---|---|
| The pieces have arrived | 400 nodes | 142 | 145 | 147 | 179 | The agents' round of 200 ms, then a ping that a majority confirms |
| They are stored thrice | 400 nodes | 144 | 162 | 163 | 204 | A round of the sockets, 20 ms |
| The ledger has passed the slice | 5 monitors | 147 | 150 | 150 | 375 | Its next entry |
| The slice is sealed | Its owner | | | 172 | 370 | The later of those two |
| It is linked | Its owner | | | 226 | 422 | Nothing: 54 ms of work on one thread |
| Its cells are sent | Its owner | | | 307 | 507 | Witnesses from earlier slices: two exchanges of 40 ms |
| Every partition has taken it | 5 monitors | 456 | 462 | 462 | 663 | The next slice, since clocks have errors |
| It is judged | 60 partitions | 705 | 872 | 1,129 | 1,573 | 200 ms for step windows, and then keys' questions |
| Its coverage is stored and read | 5 monitors | 1,567 | 1,575 | 1,575 | 1,972 | The last partition, and then the ledger's next entry |

| A report, from its violation's settling | Typical | Slowest 1% |
|---|---|---|
| It is made | 727 ms | 1,440 ms |
| It is acknowledged | 1,175 ms | 1,960 ms |

| A monitor's time, in cores | Computing | Sending | Disk | Waiting for the disk | Waiting for a core | Idle, of its 6.4 cores |
|---|---|---|---|---|---|---|
| The leader | 0.46 | 0.12 | 0.05 | 0.01 | 0.36 | 90% |
| Each of the others | 0.41 to 0.42 | 0.11 to 0.12 | 0.05 | 0.01 | 0.29 to 0.30 | 91% |

| Threads | Limit, ns a message | Measured | Wakings a second |
|---|---|---|---|
| Judging | 65 | 495 | 368 |
| Linking and answers | 90 | 414 | 402 |
| Between monitors | 95 | 238 | 1,105 |
| Agents | 45 | 153 | 901 |
| The archive | 20 | 100 | 135 |
| The log, and storing checkpoints | 55 | 59 | 232 |
| The ledger, the API and the lookout | 0 | 276 | 2,067 |
| The compilers, in the second minute | 0 | 204 | 3,529 |
| The collector | 0 | 19 | 56 |
| **All** | **370** | **1,960**, of which 279 in the kernel | |

Monitors sent each other 84 bytes for a message: 29 of pieces, 26 of cells and answers, 23 of checkpoints and 6 others. They wrote 133.

## The limit

[The roofline](roofline.md) counts 370 ns for a message, from timed loops and the bytes and cache misses that each stage cannot avoid. So a slice of 150,000 messages needs **55 ms of processor time, and took 294.**

Spread over 32 cores, those 55 ms would pass in 2. A slice also needs two entries of the ledger, each with a sync of [about 4 ms](file-cache.md), and a dozen hops that take under 1 ms together.
So it could be covered **about 11 ms after its end, and took 1,575.**

## Why the last were last

**The monitors mostly wait, and by choice.** Of those 1,575 ms, about 100 are work. The rest is rounds, each of which [saves processor time](calm-rounds.md), and the margins for clocks and step windows.
The job's measure is processor time, and its limit on delay is 2 s, so delay is spent until that limit.

No machine was slow. Each monitor was the last in at most 30% of the slices, where chance gives 20%, and no node or partition in over 7%.

The one long tail is judging's: 257 ms from 90% of the partitions to the last. A partition vouches for a time only when all its keys have their answers, and a report's chain takes seven or more rounds of questions, at 40 ms each.
That reason is from [an earlier count](cold-monitors.md) and the reports' own delays. The instrument does not follow single keys.

Threads stood in run queues for half as long as they ran, on a machine that was mostly idle. We take that for the time that an idle virtual core needs to wake.

## What we chose from it

The stages with a limit of 0 took a quarter of the time, and two thirds of the wakings. [Fixed costs](fixed-costs.md) has what was done about them.

## After the fixed costs

The same command on the same machine, with only [those changes](fixed-costs.md). It is one run, of 206 slices. All 4,095 violations were reported in time, with no gap.

| Phase ends, in ms | Half | 90% | Last | Last, in the worst 1% |
|---|---|---|---|---|
| The pieces have arrived | 168 | 196 | 201 | 363 |
| They are stored thrice | 190 | 216 | 218 | 388 |
| The ledger has passed the slice | 186 | 194 | 194 | 390 |
| It is sealed; linked; its cells are sent | | | 220; 282; 358 | 393; 455; 533 |
| Every partition has taken it | 526 | 543 | 543 | 673 |
| It is judged | 770 | 958 | 1,232 | 1,590 |
| Its coverage is stored and read | 1,377 | 1,383 | 1,383 | 1,782 |

The typical report was acknowledged after 1,064 ms, and the slowest 1% after 1,706. A slice took 241 ms of processor time, or 4.3 times the limit.
Each monitor used 0.35 cores for computing, 0.10 for sending and 0.04 for the disk. It waited 0.01 for the disk and 0.19 for a core. The last were last for the same reason as before.

## What stands in the way, outside linking and judging

These stages took 1,050 ns a message, and now take 760. A million messages a core-second would leave them about 450.

| Stage | Limit | Now | What is left |
|---|---|---|---|
| Between monitors | 95 | 221 | 81 bytes a message, each copied about nine times between two heaps. In a profile, system calls and TLS are nearly two thirds. Only fewer bytes would help, and [slices in a row](slices-in-a-row.md) save few |
| The ledger and the API | 0 | 162 | Half is applying 50 reports a second on five monitors. The rest is mostly 30 calls a second through gRPC, each in cold code |
| The compilers | 0 | 122 | Methods that run 2 to 200 times a second reach their thresholds only now. It should fall towards nothing, but no longer run was measured |
| Agents | 45 | 95 | 1,000 pings and writes a second, and the monitors' own ten ticks |
| The archive | 20 | 93 | [Leaving out its pieces or its merges](log-as-archive.md) would save at most 40% and 25% |
| The log, checkpoints and the collector | 55 | 67 | |

## Release 0.8.0

b2315e4f (0.7.0) and 8824003f took turns on a quiet machine of 32 cores, with [three new seeds](../../docs/performance.md#on-one-machine). **The median gained 8%, to 568,000 messages a core-second, where a million is wanted.**
Each pair gained 7 to 15%, but the ranges just overlap. The tables are from the last and slowest run of 8824003f, which alone had `PHASES=1`: 204 slices, all 4,067 violations in time, and no gap.

| Phase ends, in ms | Half | 90% | Last | Last, in the worst 1% |
|---|---|---|---|---|
| The pieces have arrived | 211 | 220 | 223 | 390 |
| They are stored thrice | 232 | 238 | 247 | 408 |
| The ledger has passed the slice | 233 | 239 | 239 | 398 |
| It is sealed; linked; its cells are sent | | | 253; 312; 391 | 410; 463; 552 |
| Every partition has taken it | 556 | 558 | 558 | 733 |
| It is judged | 913 | 1,093 | 1,273 | 1,553 |
| Its coverage is stored and read | 1,475 | 1,480 | 1,480 | 1,981 |

The typical report was acknowledged after 1,076 ms, and the slowest 1% after 1,611. No monitor was the last in over 31% of the slices.
Each used 0.39 cores for computing, 0.11 for sending and 0.04 for the disk. It waited 0.01 for the disk and 0.20 for a core.

| Threads | Limit, ns a message | Measured | Wakings a second |
|---|---|---|---|
| Judging | 65 | 445 | 256 |
| Linking and answers | 90 | 454 | 343 |
| Between monitors | 95 | 237 | 982 |
| Agents | 45 | 114 | 596 |
| The archive | 20 | 99 | 125 |
| The log, and storing checkpoints | 55 | 47 | 151 |
| The ledger, the API and the lookout | 0 | 187 | 918 |
| The compilers, in the second minute | 0 | 186 | 641 |
| The collector | 0 | 16 | 47 |
| **All** | **370** | **1,786**, of which 177 in the kernel | |

So a slice took 268 ms of processor time, or 4.8 times the limit. The run [after the fixed costs](#after-the-fixed-costs) took 241, on another machine. The two builds never took turns, so we cannot say whether later changes cost something.
Monitors sent each other 74 bytes for a message, and wrote 109.

## The final build

4079746c, on one quiet virtual machine of 32 cores, one run each. `PHASES=1 bench/monitors 1500000 400 75 --seed 9601` had 206 slices, all 4,054 violations in time, and no gap.

| Phase ends, in ms | Half | 90% | Last | Last, in the worst 1% |
|---|---|---|---|---|
| The pieces have arrived | 197 | 231 | 233 | 411 |
| They are stored thrice | 210 | 247 | 255 | 428 |
| The ledger has passed the slice | 203 | 207 | 207 | 404 |
| It is sealed; linked; its cells are sent | | | 262; 321; 398 | 433; 493; 573 |
| Every partition has taken it | 566 | 573 | 573 | 742 |
| It is judged | 812 | 1,011 | 1,207 | 1,566 |
| Its coverage is stored and read | 1,377 | 1,382 | 1,382 | 1,795 |

The typical report was acknowledged after 1,078 ms, and the slowest 1% after 1,706. No monitor was the last in over 39% of the slices, and the one long tail is still judging's.
Each used 0.41 cores for computing, 0.11 for sending and 0.09 for the disk. It waited 0.24 for a core, and hardly at all for the disk.

These are ns a message. The last four columns are `bench/monitors` with `teams.rules`, and [the real load](../../docs/performance.md#the-real-load). Their threads are grouped by name, so storing checkpoints counts with the log.

| Threads | Limit | Reference | 100 rules | `fast` | `journal` | `entrances` |
|---|---|---|---|---|---|---|
| Judging | 65 | 437 | 1,002 | 600 | 775 | 818 |
| Linking and answers | 90 | 471 | 994 | 754 | 1,136 | 1,185 |
| Between monitors | 95 | 243 | 458 | 346 | 447 | 467 |
| Agents | 45 | 112 | 113 | 141 | 166 | 173 |
| The archive | 20 | 130 | 110 | 134 | 221 | 179 |
| The log, and storing checkpoints | 55 | 181 | 205 | 172 | 126 | 127 |
| The ledger, the API and the lookout | 0 | 192 | 196 | 195 | 169 | 205 |
| The compilers | 0 | 207 | 149 | 116 | 145 | 159 |
| The collector | 0 | 24 | 139 | 32 | 55 | 57 |
| **All** | **370** | **1,998** | **3,376** | **2,490** | **3,244** | **3,373** |
| Records a message | 1.43 | | | 2.44 | 4.68 | 3.03 |
| Questions in 1,000 messages | | | | 0.6 | 1.9 | 2.8 |

So a slice of the reference load took 300 ms of processor time, or 5.4 times the limit. That is 12% more than the last run above. Judging and linking are the same within 1%, and the kernel's part rose from 177 to 420 ns.
We take that for this machine's untouched memory, which [makes writing costly](file-cache.md). The two builds did not take turns, so it is not shown.

Real traffic cost 1.25 times the simulator's, where 1.3 is allowed, and a hundred rules 1.7 times twenty, where 1.5 is wanted. `slow`, `starved` and the real burst were not run on this build.
`journal` failed, with 66 gaps for a JVM that may share the journal unmonitored. We did not trace them.

**What stands in the way of a million,** which is 1,000 ns:

- Work that is not for any message takes 400 ns: the ledger and the compilers. Moving and storing bytes takes 670. Those alone are over the goal, with no linking or judging.
- Linking and judging take 910 ns, or six times their limit. Questions are no longer the cause, at under 3 in 1,000 messages. Real traffic costs more to link, since it has more records and text ids.
- No stage has over a quarter of the time, so no single change can gain much.

# Earlier measurements

The manual's pages on performance had become diaries, with results of four releases side by side. They now keep one result of each kind, named by its release.
This entry keeps the sections that were cut or shortened, as they stood, with their commits.

## Sizing

Size for the peak, with slack for a takeover: the survivors replay several seconds while they keep up with the present. Above its limit a cluster checks far less than at it.

| Peak messages a second, with 20 rules | Monitors of 4 cores and 16 GB | Received by each | Archive on each, for an hour |
|---|---|---|---|
| 1 million, even if two die | 5 | 32 MB a second | 26 GB |
| 1.5 million, with a gap if two die | 5 | 48 MB a second | 39 GB |
| 3 million, not tested with failures | 10 | 51 MB a second | 39 GB |
| More | Not shown to work | | |

The network figures are measured. The archive's are worked out from its [36 bytes a message](../../docs/monitors.md#the-archive). The [log, reports and open matches](../../docs/monitors.md#disk) come on top.

## A flood of violations, and a hot key

```
lab/check flood
lab/check hot-keys
```

Each ran once, with cold monitors and the simulator on one machine.

| Check | Commit and cores | Result |
|---|---|---|
| `flood`, 5,000 violations a second | 0.6.0, 32 quiet cores | All 146,221 were reported within 2.7 s, with whole chains and no gap |
| `hot-keys` | 0727cba5, 8 cores | With a hot key and with no key, all 556 violations were reported within 0.7 s |

Six busy cores did not store 5,000 reports a second, and most reports [followed their gap](../../docs/monitors.md#a-flood-of-violations). A report costs the five monitors [about 0.85 ms](report-floods.md#what-a-report-costs) on a quiet host.

## Overload

Five monitors with TLS shared two cores of a busy host, after 25 s on six, while the audit's recorder read from them. The simulator had four other cores. It is one run, at e6aa4253.

```
./causeline sim --rate 60000 --bug-rate 0.002 --seconds 90 --burst 12 --burst-start 35 --burst-seconds 30
```

The burst was nearly three times their best rate. Each of the 1,465 violations had a report or a gap within 8.9 s, and all were reports about 70 s after the burst.
**During it the monitors judged half of their best rate of triggers, where 80% is wanted:** 28,000 a second against 55,000.

With small heaps it is far less. Five monitors and this load shared five cores of a busy host, five times with `up --memory 256m` and five with `384m`, at 2249f14b:

```
./causeline sim --rate 100000 --ramp 25 --seconds 30 --burst 6 --burst-start 5 --burst-seconds 20
```

No monitor died, and nothing was false or missed. But 77 to 91% of the triggers lay under a gap, and three runs told 1 to 20 violations late, the latest after 11.4 s.

## Against the undivided design

```
./causeline bench --reference --tls --nodes 140 --rate 520000 --seconds 60 --memory 8g
```

Each pair of commits took turns on one 32-core AMD EPYC virtual machine, which also ran the simulator. The monitors are cold, so much of their time is the
compiler's. Every run reported every violation, with no gap. The first working version has no TLS, so the second pair ran without it, for 40 s.

| Messages a monitor core-second | Round 1 | Round 2 | Round 3 | Median | Median delay p99 |
|---|---|---|---|---|---|
| Every monitor reads everything, 43e5702 | 56,019 | 77,219 | 80,992 | 77,219 | 0.8 s |
| Divided, 0727cba5 | 151,724 | 160,159 | 150,735 | 151,724 | 1.4 s |
| The first working version, 2d289de | 33,325 | 54,162 | 48,775 | 48,775 | 1.4 s |
| Divided, beside it | 109,640 | 144,535 | 115,589 | 115,589 | 1.4 s |

The divided design checks 1.96 times as much on a core as 43e5702, and 2.37 times as much as the first version. The host was busy in the first run and in
most of the second pair. In two runs, the first and the last, the simulators fell just over a second behind.

## Verification

`causeline verify` at a8621a9, with the 20 rules, on a virtual machine of 8 cores and 32 GiB. One run each, on the logs of runs of that commit.

| Log | Messages | Triggers | Loading | In all |
|---|---|---|---|---|
| The reference load, with two monitors killed | 362 million | 75 million | 70 s | 163 s |
| The tenfold burst | 592 million | 123 million | 98 s | 342 s |

A log takes about 16.5 bytes a message on disk.

## The engine alone

These benchmarks drive the engine on one thread, in simulated time, with no network or ledger. They ran on JDK 17, each pinned to two or three
cores of a 32-core AMD EPYC virtual machine that other work kept busy. Times are process CPU time.

### Against hand-written Flink

```
bench/run matcher
```

The stream has 125,000 shipments a second, each with an ack, a release and a confirmation that arrive up to 200 ms late.
A million matches are open, and one shipment in 1,000 is faulty. Messages that the rule does not name are left out. A run fails unless the
reports are exactly the planted violations. The peer is a hand-written Flink `KeyedProcessFunction` with no shuffle or serialization, on the same
rates, disorder and faults. It is not in this repository. The two ran in turn on the same two cores, Causeline at f3658f57. Both figures include their generator.

| Rule-relevant events a core-second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Causeline | 802,000 | 830,000 | 786,000 |
| Flink | 2,238,000 | 2,282,000 | 1,987,000 |

Causeline runs at 0.36 to 0.40 times Flink's speed. The target of twice Flink's is missed.

Flink's function keeps three timestamps a shipment and compares them. Causeline also decodes batches, links and indexes their
records, proves each ordering through messages, builds each report's chain, and interprets a rule where Flink runs code written
for it.

### The reference load

```
bench/run reference --seconds 130
```

It records the load, 4 GB in `bench/target`, and plays that to five monitors' engines. Its hops take 1 ms and its clocks are exact, so it is an easy case.
One run at 9926914, before there was an archive, took 950 ns a message from a cold JVM, and 780 to 1,040 ns in each later 10 s. State peaked at 304 MB. The 42 million triggers gave
5,942 reports, each of a planted bug and with a complete chain, and no gap. This benchmark does not look for misses.

With `--hop-delay 200`, hops take up to 400 ms, and a message costs about three times as much. Step windows then [wait up to 1 s](slow-hops.md) for their
events before they count steps, so their reports come later.

`--rules FILE,FILE` takes other rules, and `--by-rule` prints each one's questions. These runs had `--rate 200000 --nodes 54 --seconds 40 --seed 311`, side by side on a busy AMD EPYC virtual machine.

| Rules | Triggers | Questions | Time for a message, against the reference rules, in three runs |
|---|---|---|---|
| `reference.rules` | 1.5 million | 15,632 | 1 |
| `teams.rules`, a hundred distinct ones | 4.8 million | 37,448 | 1.6 to 2.1 |
| `more-shapes.rules` | 3.5 million | 12,216 | 1.6 to 1.8 |
| `untuned.rules` | 2.7 million | 7,217 | Not compared |

On five real monitors at the reference load, `teams.rules` cost 2.2 times the reference rules, in one run of `bench/monitors` each on 32 cores.

### Matches that stay open

```
bench/run steady
bench/run open-matches
```

A match costs no work while it waits. Each benchmark ran once, and gave exactly the planted reports.

| Benchmark | Open matches | Memory | CPU |
|---|---|---|---|
| `steady`: 30 minutes, with slow matches open for 150 s | 683,000 | 93 MB of state, and a heap of 801 to 829 MB from minute 6 on | 17 to 20 s a minute |
| `open-matches`: all opened, left to grow old, and then closed | 10 million | 266 bytes each, of which 115 are heap | 6.3 µs to close one |

### Old events

```
bench/run archive
lab/check old-acks
```

The first fills one monitor's [archive](../../docs/monitors.md#the-archive) with a day of slices, but only 100 keys in each. Finding a record took 330 µs, with the files in the page cache.
Opening the archive took 0.2 s and 46 MB of heap.

The second runs five real monitors at 50,000 messages a second, and 14.6% of its releases come 5 minutes after their ack. One run reported all 3,153 violations,
99% of them within 0.93 s, and left none of 5.9 million triggers unchecked. With `--old-acks 130 --seconds 600` in the script, the share was 26.6%:
all 3,626 violations were reported within 2.5 s, and nothing was unchecked. No run has had a real day of records, or an archive larger than memory.

## The agent

The three rows of the application's latency were of dd429f1c, 68199056 and f1f6eeb2. Earlier releases added 11 to 18% to p99 at one minute, and up to 28% in a tenfold burst.
The application's start was timed at 991a4c1b, and its races were counted at b0658cb.

### Counts that need no quiet machine

```sh
bench/mirror footprint --app sharded    # single-steps two flows; needs x86-64, gcc and objdump
bench/mirror traps --app sharded        # what young JVMs compile, and where they give compiled code up
```

`footprint` lists each hook's calls, its instructions, and the cache lines that it alone touches after a thread wakes. `--methods` lists the agent's methods too.
Timers do not fire meanwhile. Calls, and the instructions of hooks that are inlined into the framework, are overcounted.

| For a message | `local` | `sharded` | `bookings` | `accounts` |
|---|---|---|---|---|
| Instructions in the agent's own methods | 1,000 | 3,800 | About 6,400 | 15,000 |

The trace of `bookings` had 12,500 more in one send, most likely a reading of the stack for its line, which comes once in 10 to 160 s.

Steps, sends, sharding, remoting, typed event sourcing, and the setting of timers and callbacks take a [short path](short-path-for-persistence.md).
Stashing, classic persistence, an actor's start and end, and the run of a callback or a timer take the general one.

## For each message, callback and task

**A message costs 60 to 75% of what it does under the OpenTelemetry agent; the aim is half.** A callback and an ask cost no more than there, within the noise.

```sh
bench/run agent-cost --runs 3 --warm-up 3 --width 2 --case MESSAGE,PERSISTENT,CALLBACK,ASK
```

Commit 110c4960, on eight cores of the same machine while the others were busy. Each JVM shares 2 cores with its agent's process. The figures are nanoseconds: the median of 3 JVMs, and their range.
There is one dispatcher thread, and handlers are empty. A stand-in for the monitors counts every record. OpenTelemetry's agent 2.34.0 carries a context and exports nothing.

| Each | No agent | Causeline | OpenTelemetry | Added by each | Aim |
|---|---|---|---|---|---|
| Message among 500 classic actors; a rule names a quarter, and each shows a field | 190 (163 to 196) | 355 (304 to 414) | 461 (444 to 608) | 165; 271 | Half: **missed** |
| Message among persistent actors; a rule reads a nested text in a quarter | 553 (537 to 590) | 891 (873 to 966) | 1,001 (883 to 1,049) | 337; 447 | Half: **missed** |
| Callback in a loop of `Future(i).flatMap` | 120 (109 to 125) | 280 (272 to 283) | 337 (244 to 339) | 159; 216 | No more: the ranges overlap |
| Ask, with its callback | 712 (710 to 731) | 1,826 (1,729 to 1,873) | 1,838 (1,427 to 1,912) | 1,114; 1,126 | No more: level |

In one run of the first row the agent's process did not keep up, and shed records. The next table is of release 0.2.0, with 7 JVMs of 4 cores on an idle machine.

| Each, outside any actor | Commit | No agent | Control: no agent again | Causeline | Aim: 5% slower at most |
|---|---|---|---|---|---|
| Empty task, given to an idle pool and waited for | b0658cb | 7,210 (6,270 to 8,600) | 7,140 | 7,110 (6,280 to 7,400) | No change seen |
| Empty task, of 50,000 that are queued, then run, then read | 991a4c1b | 70 (66 to 84) | 69 | 85 (80 to 122) | **Missed**, for tasks under about 300 ns |
| `join` of a complete future | b0658cb | 6.0 (3 to 9) | 7.5 | 8.3 (7 to 12) | **Not shown:** about 2 ns more |

A message allocates 16 bytes more, a callback 110 and an ask 560. `--case` also takes `TASK`, `QUEUED_TASK`, `READ`, `TYPED`, `STAGE`, `ELEMENT` and `TASK_AFTER_SEND`.

## Traffic and the agent's process

The trials of `bench/run agent-traffic`, with an agent older than 991a4c1b: 3,750 messages a second and 5,000 actors a node, without TLS. Two runs of 15 s each, with all JVMs on
3 cores of a busy machine, and a slower warm-up to suit them.

| | Bytes a message to monitors (limit 32) | The process's share of a core (limit 2%) |
|---|---|---|
| Local | 17.0 | 1.1% |
| Remote | 19.1 to 19.2 | 0.9 to 1.1% |

Each batch repeats the names of its actors. That agent deflated its batches. Today's packs them in columns, which took
[11.1 bytes a message](batches-as-columns.md) in one local run. With TLS, the process kept up with one million records a second on 57% of a core, and first shed at two million.
It held 66 to 80 MB of its own, of which 32 MB is the spool; its young heap is now 6 MB larger. [agent.md](../../docs/agent.md#the-agents-process) has the room that a container needs.

## Sizing a small system

`bench/monitors` ran for 90 s at ca92f704, on 16 cores of a machine with a load average of about 150. Cores are the monitors' CPU time over the last 30 s.

| Monitors; heap | Messages a second; nodes; seed | Cores | Result |
|---|---|---|---|
| 1; 256 MB | 5,000; 3; 4101 | 0.15 | All 14 violations within 0.7 s, and no gap |
| 5; 256 MB | 5,000; 3; 4102 | 0.84 | All 13 within 0.7 s, and no gap |
| 5; 1 GB | 50,000; 20; 4103 | 2.2, half of it the compilers' | 19% of the triggers were under a gap, and were checked late. All 155 violations were reported, 122 of them within 10 s |

The last run is not in the manual. We take its gaps for the crowded cores, on which the monitors never got warm, and did not repeat it on quiet ones.

## From the manual of earlier builds

| Kind; build; seed | Hops: median; p99 | Messages a monitor core-second | Triggers under a gap | Violations reported in time |
|---|---|---|---|---|
| `fast`; debb4629; 7101 | 6; 222 ms | **341,000** | None | All 3,472 |
| `slow`; debb4629; 7102 | 200; 447 ms | 207,000 | 0.0003% | All 3,568 |
| `entrances`; 0.7.0; 6103 | 2; 46 ms | 116,000 | 7% | 3,268 of 4,064 |

| Load | Command | Cores | Result |
|---|---|---|---|
| A hundred distinct rules (before 0.8.0) | `bench/monitors`, with `--rules` [`teams.rules`](../../lab/README.md#the-simulator) | 32 | A message costs 2.2 times as much as under the 20 rules |
| A hot key, and no key (0.2.0) | `lab/check hot-keys` | 8 | All 556 violations were reported within 0.7 s |

In 0.6.0, at 1.5 million messages a second, a story of two minutes took 0.3 to 1.8 s, and one from 225 million archived messages 6.7 s (`bench/trace 1500000 400 150`, one run on an idle machine). Voters now read two at a time, which can take three times as long.

### Overload in 0.2.0

```
./causeline sim --rate 60000 --bug-rate 0.002 --seconds 90 --burst 12 --burst-start 35 --burst-seconds 30
```

In this one run of 0.2.0, five monitors with TLS shared two cores, after 25 s on six, and the burst was nearly three times their best rate.
Each of the 1,465 violations had a report or a gap within 8.9 s, and all were reports about 70 s after the burst.
**During it the monitors judged half of their best rate of triggers, where 80% is wanted.** With heaps of 256 or 384 MB, a sixfold burst left 77 to 91% of the triggers under a gap,
and three runs of ten had answers of up to 11.4 s.

### The matcher and Flink

| `bench/run` | Load | Result |
|---|---|---|
| `matcher` (0.2.0) | 125,000 shipments a second, with a million open matches and events up to 200 ms late | 786,000 to 830,000 events a core-second in three runs |

A hand-written Flink `KeyedProcessFunction`, with no shuffle or serialization, took turns with `matcher` and did 1,987,000 to 2,282,000. It is not in this repository.
So **Causeline runs at 0.36 to 0.40 times Flink's speed, where twice was the target.** That function compares three timestamps.
Causeline also decodes and links records, proves each order, builds chains and interprets the rule.

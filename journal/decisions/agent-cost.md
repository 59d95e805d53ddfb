# What the agent costs, and why two targets are missed

The targets were p99 within 3%, and half of the OpenTelemetry agent's added time. `docs/agent-cost.md` has the final figures.
Both are missed.

[agent-hot-path.md](agent-hot-path.md) has the later work on the hooks.

## Measuring

[Another method](measuring-p99.md) has since replaced this one.

The obvious paired test switches recording off and on in one JVM. That leaves the hooks and the larger envelope in both arms. We
load Pekko twice instead, and a second agent restores the original bytes of one copy. Each copy has its own compiled code, so the
interval is bootstrapped over JVMs and not over windows.

The first remote set-up (2 cores a JVM, 5,000 actors) could not keep up with the burst even with no agent: p50 was over 500 ms.
It now has 3 cores and 200 actors. A run fails if the agent shed records, since dropping one is cheaper than recording it.

The stand-in for the monitors was free to run on any core, and Linux woke it on the sender's, where dispatchers then waited for it.
That was charged to the agent. It is now kept off the application's cores, so part of the fall in the figures below is the method's.

## Time for each message

The first figure was +168 ns against OpenTelemetry's +206 on a busy Xeon, and +232 against +135 on an idle EPYC. A profile on the
Xeon put, of the dispatcher's time, 9% in reading the clock, 17% in writing the slot, 3% in the compare-and-set, 3% in reading a
field, and about 5% in the hooks. A clock reading and a compare-and-set together take 31 ns, and a message needs 1.25 records.

| Attempt | Result |
|---|---|
| *Recorder alone, busy Xeon, G1, tenth percentile; 121 ns before* | |
| Store the references first, so that G1's fence has nothing to wait for | 132 ns. A wrong guess |
| Store them last, side by side in one array | 117 ns. Kept |
| Keep a lone whole-number field inside the slot | 105 ns. Dropped: a second path, for one shape of message |
| No fields and no named sends at all | 81 ns |
| *Whole agent, EPYC, 3 runs each; +217 ns before* | |
| The sender discards records unread | +191, so the cost is on the application's thread |
| A separate object for the sender's state of an actor, against false sharing | +267. Worse |
| Parallel collector, which has no fence | +196 |
| *Whole agent, whole benchmark; +206 against OpenTelemetry's +161 before* | |
| An actor's state in one object, and no store of a reference that is there already | +224 against +206. No gain that 500 actors can show. Kept, since with many actors the miss on the second object was over a third of the agent's time in a profile |
| *Whole agent, a busier EPYC, 11 runs each, shuffled; +237 before, and OpenTelemetry +206* | |
| Every 32nd record loads the ring's next cache lines | +236. Dropped |
| Read the clock straight after the compare-and-set | +266. Dropped |
| No fields | +224, so generated field readers have little to gain |
| No reading of the clock | +196 |
| No ring: nothing is claimed, written or sent | +161 |
| Neither clock nor ring | +94 |

Each of the last rows has a range of 115 to 205 ns over its runs, so only large steps count. Still, the hooks, the frames and the look-ups
alone take about all of the 103 ns that the target allows, before anything is timed or recorded. A better ring cannot reach it.

We expected cache misses in the ring to dominate. A ring small enough for the cache, drained by the same thread, was hardly
faster on the Xeon (147 against 154 ns at that stage). Our reading is that the clock and the compare-and-set both stall the
processor, so the chain of loads from a message's class to its fields overlaps with nothing.

## p99

The first paired figure for the local case was +13.1% (+9.9 to +21.3), from 3 runs. The sender then woke about 60 times a second
and used 1.2% of a core, which is as large as the tail being measured.

| Attempt (local, 3,750 messages a second) | Change in p99 |
|---|---|
| The sender discards records unread (paired, 7 runs) | +2.9% (-0.3 to +9.9) |
| Batches every 100 ms, no waking for acknowledgements, actors fetched 64 at a time (paired, 7 runs) | +2.4% (-2.6 to +8.9). Kept |
| Parallel collector (paired, 7 runs) | +1.5% (-0.8 to +9.0) |
| Two spare cores (paired, 5 runs) | +3.1% (-2.0 to +5.4) |
| The sender yields every 16 records (separate, 21 pairs) | +10.8% (-0.3 to +23.1), against +13.6% (+5.3 to +19.2). No clear gain; but see below |
| A warm-up of 20 s instead of 3 (separate, 21 pairs) | +14.1% (+6.3 to +26.3) |

The paired trials are too short to tell apart, and had no unchanged arm beside them, so part of the fall from 13% may be noise.

### Giving way

Runs this short could not judge the yield, so we traced the scheduler instead. In ten seconds of the burst, a dispatcher waited over
100 µs behind the sender 99 times without it and 12 times with it. It went in, together with the single object for an actor, a path to
Artery's buffer with no reflection, and the pinned stand-in. The four were measured only together:

| Change in p99 | Paired: before | After | Separate: before | After |
|---|---|---|---|---|
| Local | +2.9% | +4.5% | +12.1% | +10.5% |
| Local, burst | +8.8% | -0.6% | +28.8% | +6.4% |
| Local, monitors stalled | +3.7% | +3.4% | +8.3% | +4.1% |
| Remote | +2.9% | +3.5% | +17.8% | +15.8% |
| Remote, burst | +10.2% | +7.0% | +25.9% | +24.7% |
| Remote, monitors stalled | +4.4% | +4.3% | +34.4% | +20.4% |

Every pair of intervals overlaps. The local burst, where the sender works most, moved furthest. The remote burst's paired p50 fell from
+7.9% to +5.1%, and the local p50 stayed where it was.

### Why separate runs show more

CPU time by thread, in milliseconds over one local run of ten seconds each, on a busy machine:

| | Sender | C1 compiler | C2 compiler | G1's refinement |
|---|---|---|---|---|
| No agent | | 4 | 2 | 89 |
| Agent | 83 | 54 | 6 | 88 |
| Agent, after a warm-up of 30 s | 70 | 19 | 5 | 106 |

We had suspected G1's refinement, and it is the application's own. We had cleared the compiler, and it does take part. The sender's
code for a batch runs ten times a second whatever the load, so no warm-up at a high rate hurries it. By the compiler's log it reaches C1
when the JVM is 10 to 20 s old, which is just when a separate run measures. The compiler's thread does not give way.

| Attempt, on a host that kept the cores waiting | Change in p50 | Change in p99 |
|---|---|---|
| Local, separate, warm-up of 30 s, 20 pairs | +4.5% (-0.7 to +6.3) | +7.6% (-5.0 to +15.3) |
| Remote, the same | +11.6% (-7.4 to +59.5) | +29.3% (-5.2 to +123.5) |
| Local, paired, no fields, 20 runs | +2.7% (+2.2 to +3.3) | +3.8% (+0.6 to +5.9) |
| Local, paired, unchanged, 20 runs | +2.5% (+1.8 to +3.2) | +6.8% (+3.7 to +8.6) |

The first two are too noisy to say how much the compiler accounts for. Fields make no difference to p50.

## What is left

- The paired p50 rises by 2.4%, or 0.9 µs a hop: four times the cost in a hot loop. Our guess is cache misses on a core that has just
  woken. A ring for each thread would spare it the shared lines and the compare-and-set, but the order of record ids and the watermark
  both rest on there being one ring.
- The controls stray from zero by up to 3% in paired runs. Proving the limit needs a machine with no other tenants, and older JVMs.

## The application's start

The agent added 1.04 s to the start of an empty typed system (0.83 s without it; medians of 7, on 3 cores of a busy machine).
Timing each part gave 0.47 s before `main`, most of it Byte Buddy's first use on the JDK's futures; 0.35 s for weaving 39
framework classes as they loaded; and about 0.3 s in the probe, part of which loads classes that the application needs anyway.

Weaving the framework's core on a spare thread, and reusing the parsed defaults in the probe, brought it to 0.90 s. An uncompressed
jar was three times the size and gained 12 ms before `main`.

Then we replaced Byte Buddy with ASM. A start had loaded 990 of Byte Buddy's classes, and ran them in the interpreter. Every hook only
calls a static method, so one class of 370 lines writes what we used of its advice, stack map frames included. In runs that took turns,
the agent added about 0.95 s with Byte Buddy and 0.53 s with ASM, and the jar is now 0.8 MB. Weaving ahead had nothing left to
gain, and went. The price is bytecode of our own. `HookedMethodTest` has the JVM verify its awkward cases, and a class that cannot be woven is a gap.

Most of what remains is the probe. The agent's process starts beside it, and had the rules before the probe ended. Running the probe beside the
application's own start was left, because two threads would initialize Scala's mutually dependent objects at once, which can hang.

### Where the start goes

The agent makes the application load 1,105 more classes, on top of 4,225 that take 1.25 s. At that pace the floor of this design is 0.33 s, since the probe and the hooks run in line.
Its process takes another 0.9 core-seconds to start, over a third of it in the compiler. On 3 cores the application's own compilers leave no core free for that.

| Left out, on a busy machine; medians of 7 | Added, s |
|---|---|
| Nothing | 0.86 |
| The probe | 0.61 |
| The process, and so all recording | 0.50 |
| Both, which leaves the set-up before `main` and the weaving | 0.23 |
| Everything: an empty agent | 0.01 |

| On a machine that ran nine such trials at once; means of 36, ± 0.04 | Added, s | Verdict |
|---|---|---|
| As it was | 0.78 | |
| The shared file is made while the actor system is constructed | 0.74 | Kept. The class-loading log had shown a wait of 38 ms |
| That, with the process's usual thresholds for compiling | 0.74 | No gain |
| That too, with its classes not verified | 0.72 | No clear gain |
| The second row, with the process at nice 5 | 0.75 | No gain |
| The second row, with the process on other cores | 0.60 | A bound: even a free process would miss 0.5 s |

Weaving the JDK's classes on several threads might save 0.06 s. We left it, because a class that is first loaded while another is being woven goes unhooked, and the present order prevents that.

# Measuring the agent's effect on p99

The limit is 3% on the application's p99. It is missed; [agent-cost.md](../../docs/agent-cost.md) has the figures and the method.
This page has how the method was chosen, and the trials that chose the design. All ran on otherwise idle 32-core AMD EPYC virtual
machines whose hosts have other tenants. Changes are in percent, with 95% intervals.

## Why the first method was dropped

[It](agent-cost.md) had two forms. Two copies of Pekko in one JVM shared the compiler and the sender, which are the very costs that set
the tail: that form gave +3.5 where separate JVMs gave +15.8. The separate JVMs ran for ten seconds each, at different times and on different cores.
Its controls failed too. A delay of 3% showed as +0.9 locally and +10.0 remotely, and a comparison of nothing with nothing left out zero.

So the copies now run at the same time, swap cores, and see the same arrivals. A process of the agent's moves with its JVM.

| Choice | Reason |
|---|---|
| A copy of the application is the unit, with a level for each round | A copy's seconds share its compiled code. With the round as the unit, a run of ten-minute rounds would have no interval at all. The price is that an interval speaks only of the hosts that were drawn |
| The injected delay is 5% | It is the size of the limit at one minute. It is added before the flow starts, so it shifts every latency and takes no processor time |
| The target is judged on a whole phase's p99 | The median of each second's p99 is steadier, and is printed too. But it hides rare stalls, which are what a compiler causes |
| Shards are placed by parity, and an entity on the wrong node fails the round | Otherwise copies differ in how many hops cross the network |

## A process, or a thread in the application

Both arms had the same hooks and the same ring, in a build from just before 0a3c13c. [shipper-process.md](shipper-process.md) has the design.

| Case; age in seconds; rounds | Process: p99 | Thread: p99 | Process against thread | No agent twice | Delay: recovered; true |
|---|---|---|---|---|---|
| Sharded; 50 to 80; 6 | +12.1 (4.6 to 20.2) | +25.8 (18.0 to 34.1) | **-10.8 (-13.9 to -7.6)** | -6.9 (-30 to 23) | +6.7 (0.2 to 13.7); 6.3 |
| Remote, 2 cores a node; 50 to 80; 3 | +9.3 (-4.4 to 25.0) | +46.1 (24.8 to 70.9) | **-25.2 (-29.9 to -20.1)** | -5.0 (-42 to 56) | +6.8 (-11 to 28); 6.0 |
| Sharded burst; 81 to 96; 6 | +15.2 (5.7 to 25.6) | +12.4 (3.0 to 22.6) | +2.6 (-5.0 to 10.9) | +12.8 (-17 to 53) | +10.1 (-2.4 to 24); 5.7 |

At the steady rate both added 7.5 to 7.9 to p50, so the difference is in the tail alone. The sharded application's compilers took 0.83% of a core with
no agent, 1.05% with the process and 1.69% with the thread. The process was kept.

We had not expected it to lose in the burst, where its p50 was 7.0 (3.5 to 10.6) above the thread's. It took 8.2% of a core against 2.0%.

## The process in a burst

The sharded application, two thirds busy, in 6 rounds for each commit. Rows of one commit ran side by side.

| Commit | The process | Its share of a core in the burst | Burst p99 | Burst p50 | Steady p99, at 42 to 66 s |
|---|---|---|---|---|---|
| 162f100 | As it was | 8.5% | +22.9 (17.4 to 28.6) | +21.1 | +9.6 (1.6 to 18.3) |
| | At idle priority | 8.6% | +8.2 (1.0 to 16.0) | +17.0 | +10.4 (2.0 to 19.6) |
| | That, with the optimizing compiler | 6.0% | +11.6 (6.4 to 17.0) | +16.4 | +22.5 (12.9 to 32.9) |
| | *No agent twice* | | +1.8 (-3.6 to 7.5) | +0.4 | +3.7 (-2.0 to 9.8) |
| cff21e6 | With ChaCha20 and early compilation | 4.1% | +6.0 (1.0 to 11.3) | +12.1 | |
| | That, at nice 10 | 4.0% | +4.5 (-1.4 to 10.9) | +9.1 | |
| | *No agent twice* | | -3.9 (-10.6 to 3.2) | -1.3 | |

The first commit's rounds had no injected delay, and their steady control's p50 left out zero: +0.7 (0.4 to 1.0).

- Idle priority paid in the burst, but such a process ships nothing on a saturated node. Making the process cheaper gained about as much.
- We guessed that the optimizing compiler would be harmless at idle priority. It doubled the rise of the steady p99.
- Nice 10 showed no gain over normal priority: -1.4 (-8.3 to 6.0). As root, its flags also raised the process's compiler thread, which counts against it.

## What the method still cannot do

**It does not resolve 3% in JVMs one minute old.** Each copy's p99 in the ten rounds of `bench/mirror check` at cff21e6, in µs:

| `plain` | `control` | `late`; its delay | `agent` | `agent` |
|---|---|---|---|---|
| 4,777 | 4,387 | 5,528; 312 | 5,246 | 5,610 |
| 5,048 | 5,801 | 5,186; 278 | 5,678 | 5,666 |
| 4,791 | 4,759 | 5,557; 378 | 5,327 | 5,325 |
| 4,678 | 4,114 | 4,076; 229 | 5,025 | 4,601 |
| 4,627 | 4,353 | 4,298; 276 | 4,994 | 4,869 |
| 3,921 | 3,935 | 4,124; 205 | 4,168 | 5,005 |
| 3,592 | 3,477 | 3,482; 171 | 3,805 | 3,923 |
| 3,421 | 3,914 | 3,764; 204 | 4,256 | 3,672 |
| 3,485 | 3,920 | 3,741; 176 | 3,822 | 3,590 |
| 4,951 | 5,981 | 5,589; 244 | 6,122 | 6,858 |

Two copies with no agent differ by up to a fifth. Pekko itself is still being compiled at that age, and the host kept this run's cores waiting
for 135 s in all. We had expected ten rounds to give ±2; they give ±5, and ±2 would take about 60. That is why rounds can run on many machines at once.

Longer phases in older JVMs are far steadier. Over 255 s from an age of five minutes, the two copies with no agent differed by 0.1%.

An interval from one or two rounds can be narrow by chance: both rounds of one burst's control gave +9.1, and so an interval of 9.0 to 9.2.

A fourth core for each node did not bring the burst to half idle. Pekko used it: 62% of four cores were busy, against 69% of three.

## What is left

In old sharded JVMs p99 rises about as much as p50, which is 5%. So what is left there is probably the work on each message, and no longer compilation.
The local case hardly compiles at all, yet its p99 rose twice as much as its p50. The cause was the agent's process: see [giving-way.md](giving-way.md).

## The figures before the short path

[The short path](short-path-in-the-agent.md) has the later ones. Here the agent's process ran at idle priority, unless a row says otherwise.

Commit 991a4c1b, Pekko 1.7.0, JDK 17 with G1 and 1 GB heaps, on otherwise idle 32-core AMD EPYC virtual machines whose hosts have other tenants.
Changes are in percent, with 95% intervals. The promise is kept if the top of the interval is at most +3. No row shows that.

| Case; cores a node | JVMs' age, s | Rounds; copies with the agent | No agent: p99; cores busy | p50 | **p99** | Control: no agent twice | Control: delay recovered; true |
|---|---|---|---|---|---|---|---|
| Sharded; 3 | 50 to 80 | 3; 6 | 3.9 ms; 29% | +3.5 (2.3 to 4.7) | **+11.1 (3.7 to 19.0)** | +4.0 (2.4 to 5.6) | +1.4 (-6.3 to 9.7); 5.5 |
| *Usual priority* | | 2; 2 | | +3.3 (0.8 to 5.8) | **-1.9 (-22 to 23)** | | |
| Sharded; 3 | 540 to 640 | 1; 2 | 3.1 ms; 28% | +4.2 (0.7 to 7.9) | **+7.3 (-1.4 to 16.7)** | +2.5 | +5.2 (-20 to 39); 5.0 |
| Sharded, monitors stalled; 3 | 641 to 670 | 1; 2 | 3.1 ms; 28% | +3.9 (1.2 to 6.6) | **+6.3 (-4.5 to 18.2)** | +1.1 | +7.9 (-4.2 to 22); 5.0 |
| Bookings; 3 | 50 to 80 | 2; 4 | 4.0 ms; 30% | +5.3 (3.7 to 7.0) | **+12.6 (-1.1 to 28)** | +2.3 (-53 to 122) | +1.2 (-13 to 17); 6.6 |
| *In a tenfold burst* | | | | | | | |
| Sharded; 7 | 37 to 50 | 5; 3 | 8.2 ms; 48% | +6.3 (-2.6 to 16.0) | **+9.8 (-27 to 66)** | -1.7 | +4.4; 4.6 |
| Sharded; 3 | 677 to 692 | 1; 2 | 15 ms; 68% | +10.5 (7.5 to 13.7) | **-0.7 (-11.3 to 11.1)** | -1.3 | +6.5 (-8.0 to 23); 6.0 |
| Bookings; 3 | 81 to 93 | 2; 4 | 42 ms; 76% | +16.8 (7.8 to 26) | **+20 (-14 to 67)** | -27 (-91 to 509) | -2.3 (-50 to 91); 5.2 |
| Local; 3 | 33 to 63 | 3; 6 | 0.57 ms; 45% | +3.8 (3.3 to 4.3) | **-5.1 (-12.7 to 3.2)** | -3.3 (-62 to 146) | +8.9; 4.4 |
| *Usual priority* | | 3; 3 | | +3.4 (2.6 to 4.2) | **-1.3 (-13.8 to 13.1)** | | |
| Local; 2 | 33 to 63 | 3; 6 | 1.0 ms; 61% | +5.4 (4.8 to 5.9) | **+5.0 (-1.5 to 12.0)** | -4.3 (-14.5 to 7.2) | +8.6 (-0.1 to 18.1); 4.7 |
| *Usual priority* | | 3; 3 | | +6.2 (5.3 to 7.1) | **+14.5 (5.0 to 25)** | | |

- **Few rows resolve 3%.** A row whose interval includes 3 shows neither that the promise is kept nor that it is broken. The injected delay's
  interval includes zero wherever it has one, and in the first row two copies with no agent differ. So `bench/mirror check` fails on its controls as well as on its limit.
- The sharded rows on 3 cores from 540 s on are phases of the same JVMs.
- Single rounds vary widely. One of the first row's gave +20, and one of the sharded burst on 7 cores +33. In a trial just before this commit, the last row was +28.
- Every copy with the agent shipped 1.42 records a message, or 2.67 for `bookings`, with no loss. Its process took 0.9 to 1.5% of a core at the steady rate, and 5 to 8% in a burst.
- **Not measured:** `bookings` at ten minutes, and usual priority at ten minutes.

The following rows are of the older commit b0658cb. Its process ran at usual priority, and collected its garbage far more often.

| Case; cores a node | JVMs' age, s | Rounds; copies with the agent | No agent: p99; cores busy | p50 | **p99** | Control: no agent twice | Control: delay recovered; true |
|---|---|---|---|---|---|---|---|
| Remote; 3 | 50 to 80 | 1; 2 | 2.8 ms; 22% | +4.4 (-4.1 to 13.6) | **+7.6 (0.4 to 15.3)** | +3.1 | +12.7 (-20 to 58); 5.8 |
| Remote; 3 | 540 to 640 | 1; 2 | 2.3 ms; 21% | +3.0 (2.7 to 3.2) | **+5.6 (2.5 to 8.8)** | +0.1 | +6.8 (6.1 to 7.6); 5.1 |
| Remote, monitors stalled; 3 | 641 to 670 | 1; 2 | 2.4 ms; 21% | +3.6 (1.5 to 5.6) | **+7.9 (4.8 to 11.0)** | +1.3 | +6.1 (-7.8 to 22); 4.6 |
| Local; 4 | 50 to 80 | 1; 3 | 0.47 ms; 5% | +5.4 (3.9 to 6.9) | **+9.2 (4.0 to 14.5)** | +0.9 (-0.5 to 2.3) | +4.3 (1.6 to 7.0); 5.3 |
| Local; 4 | 540 to 660 | 1; 3 | 0.45 ms; 4% | +4.8 (4.1 to 5.6) | **+6.4 (5.6 to 7.2)** | -0.1 (-4.4 to 4.4) | +3.9 (2.8 to 4.9); 4.9 |
| Local, monitors stalled; 4 | 661 to 690 | 1; 3 | 0.43 ms; 4% | +5.0 (3.2 to 6.9) | **+5.4 (2.4 to 8.4)** | -0.9 (-18 to 20) | +3.2 (-1.9 to 8.5); 5.1 |
| Remote, burst; 3 | 677 to 692 | 1; 2 | 6.6 ms; 45% | +12.7 (9.4 to 16.2) | **+12.0 (1.6 to 24)** | -3.2 | +9.0 (-23 to 55); 8.7 |
| Local, burst; 4 | 697 to 712 | 1; 3 | 1.2 ms; 35% | +3.7 (2.9 to 4.4) | **+4.2 (-5.4 to 14.7)** | -7.8 (-52 to 76) | +3.1 (-22 to 36); 2.5 |

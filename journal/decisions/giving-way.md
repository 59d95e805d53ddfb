# The last cuts to the agent's latency, and what is left

The agent added 4% to the sharded application's median, and about 10% to its p99 at one minute. [agent-cost.md](../../docs/agent-cost.md) has the final figures, which still miss the goal.
The trials here ran under `bench/mirror` on idle 32-core virtual machines. Changes are in percent, with 95% intervals.

## Where the time went

Sharded, 42 to 75 s old. Rows of one series ran side by side.

| Series; rounds | Arm | p50 | p99 |
|---|---|---|---|
| First; 4 | As it was | +4.0 (3.0 to 5.0) | +7.8 (-7.7 to 26) |
| | Hooks compiled apart | +4.0 (1.9 to 6.0) | +8.7 (-3.2 to 22) |
| | That, with the process at idle priority | +2.6 (0.8 to 4.5) | +4.5 (-8.6 to 20) |
| | That, at usual priority, with recording switched off | +1.9 (0.6 to 3.3) | +5.0 (-8.6 to 21) |
| Second; 3 | As it was | +4.2 (1.4 to 7.1) | +9.1 (-0.2 to 19) |
| | Compiled apart, and giving way throughout | +1.6 (-0.4 to 3.6) | +9.4 (-1.4 to 21) |
| | That, at idle priority | +3.2 (1.7 to 4.7) | +9.5 (2.6 to 17) |

So about half of the median is the hooks, with nothing recorded, and a third was the process taking a core that an application thread wanted.
The ten final rounds gave +3.0 (1.7 to 4.4), so the +1.6 was partly luck. No change moved p99 at this age.

## The process did not give way

The sender yields its core now and then, but only after a rest of 20 ms. A batch leaves once a ping has been answered, and the short sleep for that answer counted as no rest.
So deflating and encrypting, over a third of its time in a profile, never yielded. Now patience outlasts that sleep, and it yields after 32 records, 1 KB of deflating and 4 KB of TLS.

The local application shows it best, because it hardly compiles. These are each copy's median second's p99, in µs, from one round on 4 cores:

| | No agent | Before | Giving way | That, at idle priority |
|---|---|---|---|---|
| Steady | 428, 428 | 463, 462 | 450, 443 | 436 |
| Burst | 521, 506 | 714, 726 | 645, 638 | 620 |

The yields and the shorter TLS records cost the process a tenth to a sixth more time.

Idle priority is still a little better, and in the first series it took the local burst's whole p99 from about 710 µs to 516, with 615 for no agent. We did not take it then. Java cannot ask for it, so it needs `chrt` in the image.
A process without privileges cannot leave it again, so a saturated node would ship nothing. A second thread at usual priority could take over, but would wait for a lock that the starved one holds.

## Why yielding was not enough

On 2 cores a burst still doubled the local application's p99, while p50 rose by 6%. We traced the scheduler and set each flow beside the threads that were runnable at its time.
The yields worked: a dispatcher waited over 200 µs behind the sender only once in ten seconds. Yet flows that overlapped the process's work were 11% of all, and 41% of the slowest 1%.

- **Its collector** ran 7 times a second for 1.5 ms, and cannot yield. Each new id was a string that the old cache of actors pointed to, so it was scanned for, copied and promoted.
- **A yielding thread still makes its core look busy**, for 2 to 5 ms at a stretch. Our reading is that Linux then queues a waking dispatcher behind another, and 61% of two cores is more than one.
  The trials below fit that: the same work costs nothing in the idle class, whose cores Linux takes for free.

Local burst on 2 cores, 6 rounds with all arms side by side. Each row after the second changes one thing from the second. The range is of single copies; those with no agent ranged from -6 to +11.

| The process | Share of a core | p50 | p99 (range) |
|---|---|---|---|
| As it was | 7.8% | +7.3 | +68 (14 to 193) |
| **Ids and texts copied as bytes, and one copy of a batch fewer** | 6.2% | +6.8 | +31 (6 to 80) |
| **A young heap of 8 MB, not 2** | 6.0% | +6.2 | +19 (9 to 31) |
| Spells of 50 µs, with sleeps of 300 µs | 9.0% | +10.4 | +57 (33 to 81) |
| Spells of 150 µs, with sleeps of 1 ms | 7.5% | +8.8 | +50 (40 to 72) |
| No yields | 5.2% | +7.7 | +126 (102 to 136) |
| The optimizing compiler, with AES | 5.0% | +6.7 | +148 (55 to 358) |
| Nice 19 | 6.0% | +6.1 | +12 (0 to 29) |
| **Idle class** | 6.0% | +5.7 | +2 (-1 to 9) |
| Records discarded unread, as a floor | 1.1% | +5.1 | +7 (4 to 11) |

We had expected short spells to cure it, with no risk of starving. They made it worse: each waking costs a switch and cold caches.

### Idle, but never starved

Linux lets any thread enter the idle class, and only a privileged one leave it. So the process first runs `chrt -i 0 chrt -o 0 true`, and uses the class only if that works.
Only the sender's thread is lowered. The main thread looks ten times a second, and raises it when it is 150 ms late or the ring is a quarter full.
With 16 busy loops on its 2 cores, at 30,000 messages a second, it was raised within 0.27 s and lost nothing. The longest silence was 0.39 s, against 0.38 s at usual priority.

| 3 more rounds, with the first two changes | p50 | p99 (range) |
|---|---|---|
| As built | +4.8 | +0.4 (-5 to 11) |
| The whole process idle | +4.8 | +3.7 (-6 to 32) |
| No privilege, so usual priority | +5.7 | +28 (6 to 49) |
| The batch class, which needs none | +6.0 | +33 (13 to 83) |

In runs that took turns, the old agent's copies added 58% (40 to 79) on 2 cores and 10% (3 to 18) on 3. [agent-cost.md](../../docs/agent-cost.md) has the new one's.

We found no safe way without the privilege. A thread of usual priority could take over, but the starved one holds half-written state, and holds up every safepoint.
That last risk remains in small: a collection that begins while the sender is starved stops the main thread too, until the sender next runs.
At the steady rate idle priority showed no gain: +11 (4 to 19) at one minute, against -2 (-22 to 23) without it.

## Compiling the hooks apart

The compiler's log showed a rare branch in `Arrivals.relay` throwing compiled code away four times after 38 s, and the profile showed that hook inlined into the pool's own loop.
The agent lies in the bootstrap loader, where HotSpot honours its own `@DontInline`, `@ForceInline` and `@Stable`. The jar renames our annotations to those, so the build needs no access to the JDK's internals.
A hook now copies the stamp where the envelope's class is known, and calls one shared body. That also removed the calls through interface tables, about 6% of the agent's samples.

We expected this to lower p99 at one minute, and it did not. Late compilation is mostly Pekko's own: 66 of its traps fired after 38 s with no agent, and 68 with it.
It may cost a hot loop something: +207 ns a message against +171, in overlapping ranges, before one of the calls was inlined again. We kept it, because the agent's branches can no longer discard the application's code.
That is an argument and not a measured gain. Taking the hints out saved [about 10 ns a message](agent-hot-path.md#the-roofline), and nothing on an ask or in a burst.

**A false lead.** The first profile put 60% of the agent's time on one read of shared memory, which looked like page faults in the ring. It was on threads that never run that code.
JDK 17 credits stretches of a very large compiled method to one inlined frame. The ring's pages are all touched at the start.

## What is left

| Row | Profile | What would be needed |
|---|---|---|
| p99 at one minute | The compilers take 1.27% of a core against 0.97%. Two copies with no agent differ by up to a fifth | Unknown. About 60 rounds would resolve 3% |
| p99 in a burst with a short tail, with no privilege | The process takes 6% of a core, about 1.1 µs a record. Copying, TLS, the socket and yielding share it | A process several times cheaper, which the quick compiler does not give |
| The process at the steady rate | Copying 27%, deflating 20%, TLS and the socket 26%, collection 6%. With nothing to send it takes 0.45% of a core | Fewer pings, and no deflating, which the limit on bytes needs |
| A message | Of the dispatcher's time: Pekko 52%, the clock 12%, the ring 7%, fields 5%, class look-ups 3%, and frames the rest | The clock and the ring alone take about what the aim allows; see [agent-hot-path.md](agent-hot-path.md) |
| An ask | Pekko 50%. The time-out's set-up, which opens the callback's strand, 15%; the step 9%; the futures' hooks 15% | Recording the strand only once something follows it |
| The start | See [agent-cost.md](agent-cost.md#where-the-start-goes) | The probe beside the application's start, which can deadlock Scala's initializers |

Four of the five race runs with the agent failed `verify`. The one whose output we kept had false links: the verifier had swapped two equal sends of one step. It has since told them apart by
their receivers, and four runs at a lower rate then passed.

# Cold monitors, and the optimising compiler

## The problem

Five monitors that had just started met the audit's `awkward` load, 150,000 messages a second, on 8 cores with the simulator. Judging was only 2 to 4 s behind,
but a search takes dozens of rounds, and each waited for a core. `checkedThrough` got 8 s old, and 9.9% of the triggers lay under gaps.

The compilers had 35% of the cores. Worse, a method that waits for the optimiser counts all its branches meanwhile. Judging took twice the time that it did with no optimiser at all.
[Earlier tries](restart-of-all.md#cold-monitors-and-the-compiler) changed thresholds, which keeps code in that state for longer, or [lowered both compilers](starved-monitors.md), which keeps it in the interpreter.

## Options

Each is the load's first 16 to 24 s, without the audit's recorder. The machine's other cores were busy.

| Options | Greatest age of `checkedThrough` | Greatest lag of judging | Gaps |
|---|---|---|---|
| As before, five runs | 7.6 to 8.9 s | 2.6 to 6.1 s | Yes |
| No optimiser | 3.3 s | 0.9 s | None |
| One optimiser thread, and no counting while two methods wait for it | 8.1 s | 2.5 s | Yes |
| The same while any method waits | 7.7 s | 2.3 s | None |
| **That, with the optimiser at nice 15** | 3.9 s | 1.4 s | None |

The five runs were meant as five variants. `up` does not hand `CAUSELINE_OPTS` to its monitors, so they show the noise instead.

Monitors now run with the last row's options, but with the JVM's usual number of threads. No option lowers the optimiser alone, and its threads are hidden from Java, so a monitor calls `renice` on them.
The optimiser then took up to half of the cores, all of it spare. `awkward` passed, with no answer after 3.2 s.

**Cost.** A monitor that is saturated from its start is optimised more slowly. How long that takes was not measured.

The price is that compiling ends later. On 32 cores the compilers took about 35 ns a message more in a run's second minute.

## Beside a cold application

`lab/check pekko-reference` has only 12,000 messages a second, and yet failed twice, with a p99 of 6.3 s in the run on 8 cores of its own. In its first 15 s the three cold Pekko JVMs take 5 of those cores, and none is idle.
We first looked for a change in the engine, and for a search of hundreds of rounds. There was neither: no key took over 19 rounds, but a round took 120 ms.

A scratch build logged each waiting key, and each turn of over 60 ms with its thread's `schedstat`. In those turns the thread for keys ran 10% of the time, waited for a core for 59%, and was blocked for the rest.

| Cause | Evidence | Now |
|---|---|---|
| A turn was shared among threads only if it had a megabyte of cells | One thread did all judging | A monitor that is behind shares what is left after 3 ms, and any other after 50 ms. A helper that has not started by the end is not waited for |
| Each stop of the JVM waits for the optimiser's threads, at nice 15 | Reaching safepoints took 2.0 s in all, and 0.4 s without `renice`. In another run 207 of 236 stops were for a full inline cache buffer | That buffer has 1 MB, on JDKs that have the option. Reaching safepoints takes 0.2 s |
| The quick compiler ran at nice 4 | 31% of the thread's samples were in the interpreter | It has the usual priority |
| One heartbeat echoed after 300 ms lowered the priority of checking, which gave its cores to the application | 8% of the samples of a run that passed | It takes 600 ms, half of the time after which a monitor counts as dead |

A clause's time is now compared with the elapsed time of all judging, not with its processor time. Otherwise more threads on busy cores would make every clause look costly.

Each row is one run of the load's first 14 s, on 8 cores of a busy machine. The age is that of a key's slice when its search ended, so it includes a late pass where there was one.

| Build | Median age | p99 | A round |
|---|---|---|---|
| Before | 3.1 s | 16.3 s | 121 ms |
| **All four changes** | 0.8 s | 2.4 s | 81 ms |
| Those, and one optimiser thread | 0.5 s | 1.8 s | 67 ms |
| Before, with no compiler lowered \* | 0.6 s | 1.8 s | 84 ms |
| Before, with one optimiser thread \* | 0.4 s | 1.5 s | 56 ms |
| Before, with no optimiser \* | 0.3 s | 1.1 s | 37 ms |

\* These had the quick compiler at its usual priority and no scaled thresholds, and ran half an hour earlier. Two more runs of that time shared their cores by accident, and are left out.

The whole check then passed, in one run, with no gap and a p99 of 2.7 s.

**The four changes were not measured one by one.** The starred rows suggest that the compilers' options matter most. One optimiser thread was not kept, since it would slow a large monitor's start, and that could not be measured.

| Also tried | Result |
|---|---|
| A static class-data archive | A start took 2.9 core-seconds, against 4.7. But JDK 17 took 157 core-seconds to write it |
| No scaled compile thresholds | Matching their patterns is 4% of cold judging and 6% of the quick compiler. They stay for [the ledger's sake](ledger-cost.md) |
| One monitor for each variant, side by side on crowded cores | No optimiser halved the cost in one try, and changed nothing in the next. It ranks nothing |

## A rule that reports 100 crossings a second (services-load)

After those changes this still had a gap. The monitor took its slices within 0.5 s, but each report needs 7 to 14 rounds, and so verdicts lagged by a steady 2.1 s.
That was over the 2 s at which a rule with many reports gives way. The late pass then did much of the work again, with 41,000 questions for that rule against 29,000.

While slices are taken within 1.5 s, no clause now begins to give way before 3.5 s. `SlowRoundsTest` fails without that. `lab/services/awkward load` then passed with `kafka-plain` and with `kafka`, on four cores each.

## The audit's cold starts (K17, K4-restored)

These had all failed. Each row is one run at d3aa328e, on 8 cores of a busy machine.

| Scenario | Result |
|---|---|
| `more-monitors` | Passes, with no gap and no wait over 4.1 s |
| `unrelated-killed` | Passes, with no wait over 6.0 s |
| `restored` | Passes |
| `all-killed` | **Fails.** The ledger was back 9 s after the start, and the last skip ended after 19 s, where 10 are allowed. All was checked late by 35 s, and all 424 violations were reported |

## A restart of all five (K14, open)

New keys must be checked 10 s after the JVMs are started. On those 8 cores the ledger was back after 12 s, and the last skip ended after 20 s, as before.
The outage's own gap ends 3 s after the ledger's return, so the start would have to be twice as quick. One monitor's start took these core-seconds, in two runs each:

| Options | Until the ledger is ready |
|---|---|
| As it is | 6.4, 5.9 |
| Classes are not verified | 5.5, 5.5 |
| Five times the quick compiler's thresholds | 5.4, 6.0 |
| A class-data archive | 3.9, 4.2 |

None is enough, and none was kept.

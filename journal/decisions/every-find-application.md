# Running every find of the application's side

**The problem.** Few finds had run since the agent, the engine and the reports were redesigned. This run was to take all 413 of `agent/`, `actors/`, `services/`, `libraries/` and `rules/`.

**It reached 280.** It had four to seven cores, of which the host withheld up to 60% for the first half hour. The first eight minutes gave 12 finds.

| Folder | Ran | Of |
|---|---|---|
| `agent/` | 132 | 192 |
| `actors/` | 42 | 50 |
| `services/`, with `lab/services` | 49 | 78 |
| `libraries/` | 22 | 30 |
| `rules/` | 35 | 63 |

By each one's last run, 275 passed, and K6b and noted-8 failed as assumed. services-load and services-replay failed, and leads-4 showed nothing; see below.
129 last ran on ccd5a1958, 127 on 1cf2b71a5, and 24 on a41ee0717, the final build. Those 24 all passed, and about half concern persistence. Only noted-36 also ran its control.

## Method

Up to seven finds shared the cores, in a seeded random order, with those of one monitor first. We expected them mostly to wait, but they are bound by the processor: half went to monitors' starts, and a sixth to compilers and Maven.
So after the first twenty or so, monitors ran with the quick compiler alone and a class archive, and later the Scala cases were compiled beforehand. Applications and their agents ran unchanged.
A class archive for the command alone gained about a tenth. Six outcomes were read from logs, since their exit codes were lost.

## What failed

| Find | What it was | Then |
|---|---|---|
| New: [plugin-loses-the-writer](../bugs/stores/plugin-loses-the-writer.md) | The product: 120 false reports | Fixed |
| join-loses-its-first-source: 30 silent misses | The script. On busy cores ZIO 1 needs 6 to 10 s to reach its sends, and the program left after 3. We first blamed late checking between two reads, but one core repeated it with no such gap, and with only 140 triggers of 170 | It waits for all its sends, and passes on one core |
| idiom-1c: one silent miss, twice | The script. curl gives up when over 32 KB follow the answer to an upgrade, also with no agent, so the last row is never made | curl tries again, and it passes |
| load-1 | Outdated: [the wait for a late node](waiting-for-late-nodes.md) opens the overdue gap | That gap may stand, if the edit and the late pass leave it exactly as it was. It passes |
| judge-4, public-9, tools-2 | They judge time, and were crowded | Each passed on cores of its own, with the usual JVM options |
| bridge-13 | A time-out of 1 s in the JDBC plugin, on crowded cores | It passed at its second run |
| connectors-11 | The output could not be parsed, probably for JDK 25's warning about our class archive | It passed with the JVM's log off |
| services-load | All 9,000 verdicts were right, but with gaps, on starved cores | **Not repeated** |
| services-replay | The 20 missed deadlines of the 150 s before the docks start had only a gap. No verdict was wrong. Our guess is the new gap for a class that no JVM has had | **Not repeated, and marked open** |
| leads-4 | Its monitors did not start, on starved cores | **Not repeated** |

## The three tests that need no thought

| Test | Commit | Result |
|---|---|---|
| [`agent/releases`](weaving-breaks-nothing.md) | 102e00b7b | All 48 releases pass |
| [The roll call](roll-call.md), with all ways | 102e00b7b | It passes on Pekko 1.0.3, 1.1.5 and 1.7.0 and Akka 2.6.21. Ditto was not run again |
| `mill-faults.py 4 FOLDER 80` | a41ee0717 | **It fails.** It had four cores of the six that it needs, and other work shared them |

Mill's oracle found no false report and no silent miss in 148,263 triggers, and all 10,730 violations from a minute after the last fault were reported. These promises were broken:

| Broken | What is known |
|---|---|
| 71 gaps after the faults, and 378 parts still open | Those that were printed, and all the open ones, are for slow checking or searches. They begin about when other finds came onto its cores. Two minutes later none was open |
| 22 late answers | The ten that were printed came after 10.6 to 11.3 s, during the faults or just after |
| 136 gaps far behind `checkedThrough` | Not traced. Five of the six that were printed are of the sequence with no `history` |
| Every report "lost" | The last read of the feeds gave nothing, after six minutes of trying. `status` had just counted all 48,469. Why the reads failed is not known |
| 131 positions with two contents | Those that were printed are gaps that came with the reader's own position, as [the API](../../docs/http-api.md) allows the overdue gap. `record.py` does not know that yet |

It was not repeated, so healing with no gap is shown only for [an earlier build](dated-pasts.md#tests).

## What did not run

There was no time for 34 that are marked `ci`, which `.ci/run` repeats, nor for these 99:

| Folder | Ids |
|---|---|
| `agent/` | agent-5, -10, -11a, -16 and -17b; apps-13; connectors-3 and -5; dialect-2b, -4, -6, -6b, -9 and -10; gone-4; hooks-4, -6b, -6f and -6h; idiom-1b; jvm-4 and -10; leads-6; noted-39 and -39b; pipeline-with-no-join-is-unchecked; public-1, -3 and -3b; seen-3 and -7; turns-2; upkeep-8; verdicts-2; wary-3 and -7 |
| `actors/` | accent-3 and -6; admitted-9, -11, -12 and -14; guest-6; relay-7 |
| `services/` | anew-1; bridge-2, -8, -11 and -16; K5b; order-2b, -2c, -2d and -3; services-faults, -linked-grpc, -new-topic, -no-acks, -own-queue, -stream and -two-readers; shift-1a and -1b |
| `libraries/` | author-edges; one-thread-more; outside-2, -4, -5, -6, -8 and -9 |
| `rules/` | core-2; judge-3; K1; K6a; leads-1a, -1b, -2, -5, -7, -8 and -9; order-4; record-2, -4, -5, -6, -6b, -6c and -7; rules-1b, -7, -10 and -11b; strain-1 and -1b; strict-other-service; verdicts-1 and -7 |

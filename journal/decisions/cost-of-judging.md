# What judging and checkpoints cost

## The problem

The threads that judge keys took 495 to 620 ns a message in real monitors, the most of any stage. A million messages a core-second would leave them about 200. **That is missed.**

## The limit

A message of the reference load brings 0.26 cells, 0.2 triggers, 0.078 visits, 0.08 starts and stops of entities, and 0.00004 reports. A visit finds a row of 29 words, adds 37, and leaves 36.

These were timed on the machine of this entry, whose cores other work kept busy.

| Operation | ns |
|---|---|
| A cache miss that the next read depends on: small pages; huge ones | 423; 248 |
| Four lines of one row, among independent reads, in C: small pages; huge ones | 64; 49 |
| A row of 45 words from direct buffers, 64 rows at a time: touching each line first; only the first line; none | 282; 198; 280 |
| The same from arrays on the heap, with huge pages | 178 |
| An instruction of the engine's tight loops, by our count of theirs | About 0.25 |

| What cannot be avoided | For each | ns a message |
|---|---|---|
| Reading a row and writing it, with its place in the table | 300 ns a visit | 23 |
| 1,000 instructions to judge and tidy it | 250 ns a visit | 20 |
| Grouping the cells | 20 ns a cell | 5 |
| Entities' homes, and ended histories | 60 ns an event | 7 |
| Reading and packing a changed row, and whole checkpoints | 300 ns a visit | 23 |
| A report's searches and chain | 300 µs | 12 |
| **All** | | **90** |

## The instrument

[Several builds run in one JVM](../../experiments/judging-side-by-side), and take each slice in turn. Each is five monitors' engines with a checkpoint every 5 s, and async-profiler divides the time up.
The figures are ns a message in the key owners' turns and in checkpoints. **Each row is one run,** on crowded cores, so only its own figures compare. The untouched linking mostly agreed within 2%, and at worst within 5%.

| Load | Messages a second | From |
|---|---|---|
| Reference | 600,000 | The simulator, with exact clocks |
| A hundred rules; `more-shapes.rules` | 300,000 | The same |
| Real, fast; slow | 480,000; 240,000 | Copies of four Pekko JVMs, with UUIDs. Slow hops take up to 400 ms |

What a turn or a slice costs weighs more at these rates than at the full one. The builds of each row gave the same report ids.

## Each change by itself

| Change | Load | Before | After |
|---|---|---|---|
| Rows are warmed by their first line and then copied, 64 at a time. Writes to new blocks and far timers wait for a batch. A table's second line is warmed too | Reference; real, fast | 590; 933 | 575; 914 |
| [The agendas go](plain-triggers.md), for a shortcut | Reference | 575 | 586 |
| [`PlainJudge`](plain-triggers.md) takes that one's place | Reference; a hundred rules | 547; 1,449 | 508; 1,345 |
| [A visit is put off](slices-together.md) if all its news lie past the frontier | Real, fast | 910 | 887 |
| A turn uses loops in place of streams, and skips what only late checking needs. Routine counts are added up in an array | Reference; a hundred rules | 563; 1,571 | 547; 1,449 |
| Cells are grouped in one pass, and their slots are not renumbered if both engines agree | Reference | 520 | 510 |
| Used cells are marked once, for the waypoints | Real, slow | 1,483 | 1,397 |
| A cell's values go with the last use that needs them | Real: fast; slow | 781; 1,332 | 767; 1,249 |
| An id that is also a field is kept once | Real: fast; slow | 767; 1,249 | 746; 1,305 |
| [Slices that come together are taken together](slices-together.md) | Reference; real, slow | 493; 1,424 | 458; 1,241 |
| Each key's new cells are lined up before any row is read | A hundred rules | 1,197 | 1,126 |
| A busy key's cells are found by a table that is made in one pass | `more-shapes.rules` | 48, in the profile | Not measured |

The first row's real figure is from its first version, which touched every line. The row on loops had agendas before and the shortcut after, so that change gained about 10 more.
The slow load's loss for the id is the compiler's: it had left a call in the warming loop, which then took 79 ns in place of 10. That loop now has no call.

Half of a real row's words were values, mostly one UUID again and again. The two changes to values also save what the table above does not count:

| Real traffic | State, MB: fast; slow | Checkpoints' bytes a message: fast; slow |
|---|---|---|
| Before | 196; 118 | 21.3; 34.8 |
| Values go with their last use | 159; 85 | 17.2; 23.4 |
| And an id is kept once | 133; 75 | 15.2; 21.2 |

## In real monitors

Five monitors on ten cores took a tape of the full reference load, under async-profiler. These are single runs, while other work loaded the host more and more, so **the totals do not compare.**
Reports' searches and chains, which these changes do not touch, took about the same in each.

| ns a message | Before | Up to the waypoints' row | Up to slices together | Limit |
|---|---|---|---|---|
| Visits with news, with reading and storing their rows | 221 | 180 | 208 | 43 for all visits |
| Visits by timers, and expiry | 59 | 47 | 37 | |
| Grouping, entities' homes, histories and outlines | 53 | 46 | 47 | 12 |
| Keys that waited for answers, mostly for reports | 117 | 114 | 109 | 12 |
| The rest of a turn | 94 | 68 | 76 | 0 |
| Checkpoints, packing reports, and the like | 77 | 77 | 86 | 23 |
| **All** | **621** | **532** | **563** | **90** |

In the third run the host was the busiest: linking took 422 ns, against 379 in the second. Each profile's length is known only to about 5%.
Taking slices together gained little there. Appending cells took 28 ns in place of 14, since four slices' cells had left the cache by the time of their visit. Lining them up was the answer, and has been measured only in the engine.

On [a quiet machine](where-the-time-goes.md#release-080), with all of the release's changes, **the judging threads took 437, 389 and 445 ns, against 530, 497 and 530 in 0.7.0.**

**A hundred rules were not measured in whole monitors.** In the engine alone, the gains above add up to about a fifth under the reference rules and 30% under a hundred.
So we expect a hundred rules still to cost about twice what twenty do, where 1.5 times is wanted. They bring 4.3 times the visits and 3 times the triggers.

## A takeover

A monitor read the checkpoints of its new partitions one after the other, and judged no key meanwhile. At 600,000 messages a second all 60 partitions took 0.8 s to read, of which a survivor of two deaths has 8.
In a tenfold burst there is up to 25 times as much. They are now read on all its judging threads.

With four threads on crowded cores, the same state took 214, 160 and 357 ms, against 311, 256 and 228 on one. That is too noisy to show a gain, and it was not tried in a burst.

## What failed

| Tried | Outcome |
|---|---|
| Touching every line of each row in one short loop | 55 ns a line, where C takes 15. A direct buffer's read is some 20 instructions, so few misses are under way at once |
| Not putting like keys together; not sorting a key's cells | No loss on the reference load. The first cost 3% under a hundred rules, so both stay |
| Forcing the hot methods inline, by `monitor.directives` | Nothing, in two pairs of JVMs |
| The JVM's own limits on inlining; on traps | 5%; 2%, beside the linking's pace, in one run each. Not taken, since compiling is a cost too |
| No unrolling and no predication of loops | Nothing for judging, and linking was a tenth dearer |

## What stands in the way

- **A visit is instructions, spread thin.** It takes about 1,600 ns beside its memory, and run a second time on the same row it is only [a third faster](plain-triggers.md#wrong-guesses). No part of the stage has a tenth: tidying 17 ns a message, plain triggers 32, all other triggers 38, and parsing, the index and compacting about 10 each.
- **Reports take a quarter.** Sixty a second cost 140 to 160 ns a message with their questions and packing, or about 4 ms each.
- **A turn runs cold.** Its code has left the cache in the 40 ms since the last one.

So 200 ns would take all of the following, and reports at a quarter of their cost.

| Worked out and not built | Would save, ns a message |
|---|---|
| [A program for each layout of row](plain-triggers.md#why-not-a-program-for-each-layout) | 40 |
| A checkpoint names a saved cell, and does not write it again | 25 with its sending and storing, and 90 on real traffic. A restore would have to merge rows |
| A whole checkpoint after four times its size in changes, not twice | 20. A restore would read up to two thirds more |
| UUIDs in 17 bytes, not 38 | 40 on real traffic |
| The slice's owner holds a trigger whose event is its parent | A third of the uses under a hundred rules. But a late pass could then not clear that trigger's suspect |

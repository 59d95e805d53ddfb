# Searches are widened only where a clock may have fallen

## The problem

Along a message the hybrid clock rises. Across an entity's hand-off no message carries it, so it can fall by the clocks' error. The
undivided engine kept one list of close hand-offs. The divided one has no place for that list, so it widened every search by the
error. That looked cheap, and the benchmark agreed, since its clocks are exact.

On separate machines the error was about 7 ms, and five monitors collapsed at the reference load. The profile named step windows: a busy truck
takes more than five steps in twice that time, so each confirmation needed a search among busy actors. Adding an error to the benchmark showed it
at once. Nanoseconds a message, in seconds 10 to 20 unless it says otherwise:

| Clock error | Always widened | Widened only near a fall |
|---|---|---|
| None | 720 to 840 | |
| 5 ms | 2,260 | 990 |
| 25 ms | 10 s of load did not finish in a minute | 980 |
| 100 ms | The same | 1,620, in the first 10 s |

## The options

| Option | Verdict |
|---|---|
| Ignore falls | A step that really followed the trigger would go uncounted, which is a silent miss |
| Let the entity's partition find them. It sees all its starts and stops | Every partition would wait for every other |
| Send all starts and stops to every key owner | The traffic grows with the number of monitors |
| **Each slice compares its starts and stops with its own and, in the witnesses' message, with those just before it** | Chosen |

A slice says "no clock falls here, unless two clocks differ by more than this". Anything else counts as a fall: a loss, a node's exit, an
earlier slice that does not answer. The key owner keeps one time, after which none fell.

The first version still hung at an error of 50 ms. It took a new or restored pass for one that may have had a fall, and a tenth of a second of
widened searches was enough. So that time is now in the checkpoint. And where only a fall could order two events, a search gets
a 256th of its budget. A fast hand-off can therefore cost a busy actor's windows a short gap.

## Falls that were only feared

Healthy runs still had gaps for searches over their budget. These causes were found by reading, and each but the last has a test.
None was reproduced on a cluster.

| Cause | Change |
|---|---|
| A slice allowed for half as much again as its own error, and the key owner went by the worst error of the last second | A slice allows at least 50 ms |
| A cold monitor took over 500 ms to link a slice, so the next slice gave up asking it | The owner asks for more time while it is linking, up to 3 s. Slices are taken in order, so that wait costs nothing |
| One large error counted against every slice of the next second | It counts only against the slices that it can reach |

An exit was sought only among pieces with records, and is now sought in all. That gave no wrong verdict that could be shown, since an exit
that abandons entities is also a hidden hand-off in the coverage. An exit in an earlier slice needs nothing: that slice itself says that a clock may have fallen.

## Errors that were made up

One run of `all-killed` then had 32 such gaps, in two spells of half a second. The gaps' own width gave the cause away: 220 ms, where 5 ms is usual.
The monitors' `clockErrorMicros` stood at 15 to 50 ms for 10 s at a time, before the fault too, and on one machine, where no two clocks can differ.

| Cause | Change |
|---|---|
| A monitor took a round trip at one moment and placed it at a later one. A pause in between made the reading disagree, which passed for a slewed clock | It is placed by the echo's own time |
| After a restart of all five, the time came from the median of wall clocks that heartbeats had delayed. We infer that agents took that step for a slew | The leader takes its own clock if the median bears it out |
| When the error shrank, a slice allowed only for its own, and the key owner still went by the one before | A slice also allows for the errors of the eight before it, as far as they reach |
| A single search against the clocks had only the share that is meant for thousands | Two a second get an eighth of the budget |

The last change was in that run, and did not save it. With all four the next run had no such gap. The first three were not measured apart.

## Exits in a large fleet

Any exit counted as a fall, since an entity may end with its node and have no stop. A deploy of 1,000 nodes in ten minutes has an exit every 0.6 s, and one slow link makes each fall last about as long.
So the searches were always widened. [The fleet's day](fleet-day.md#at-full-size) has the figures.

| Option | Verdict |
|---|---|
| Pair the exit with every start within the two nodes' errors | At a high rate there always is one |
| Go by the last batch, which says whether starts and stops were equally many | Not enough alone: an entity whose start was lost is in neither number |
| **That, unless the node has lost anything or may hide a start, or the partition lacks some of its time** | Chosen. Twins are ruled out on the same evidence. `DeployTest` has the cases |

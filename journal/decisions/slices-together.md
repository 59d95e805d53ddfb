# Slices that come together are taken together

## The problem

A partition took one slice in a turn, and visited each key that had news in it. A flow whose events lie in two slices was visited twice, and so was one whose last events lay past the frontier.
A message brought 0.078 visits on the reference load, 0.116 on real traffic with fast hops, and 0.27 with slow ones.

Agents of a calm cluster send [four slices at a time](fixed-costs.md), so those visits can be joined at no cost in delay.

## The options

Figures are ns a message in the key owners' turns and checkpoints, from one run of [builds side by side](cost-of-judging.md#the-instrument).

| Option | Load | Before | After | Kept |
|---|---|---|---|---|
| A key whose news all lie past the frontier is only stored, and visited in the next slice | Real, fast | 910 | 887 | Yes. That was a sixth of its visits |
| **Up to four slices that are at hand are one step** | Reference | 493 | 458 | Yes |
| | Real, slow | 1,424 | 1,241 | |
| Putting off every key that has any event past the frontier | | | | Not built. It would hold `checkedThrough` back by a slice |
| Judging events past the frontier where witnesses hold their trigger | | | | Not built. An end of history may still come before them, which concerns two of a flow's three bursts |

An earlier prototype judged each key once a second, and gained nothing on four loads of five. We had taken that to rule this out. Its clocks were exact, so no burst was cut by the frontier.

## The design

The outlines are taken in order, and the frontier moves as it would have. Then all the cells are grouped by key, and each key is visited once. A key that has waited for answers has always been judged so, over several slices at once.

A slice joins a step only if nothing that it says could put in doubt what the slices before it would have decided.

| It must | Or else |
|---|---|
| Be whole, and declare no loss or silence | A later loss turns witnesses off, and late checking takes its snapshot between two slices |
| Have the same rules, and a clock error at most 10 ms larger | A close call could become a gap |
| Leave the partition's cells under 512 kB, and under a 512th of the heap for slices | A hot key's row could overflow, and each cell may begin a search |
| Come while the monitor is under a second behind, with no flood, debt or sweep, and few keys waiting | Overload is paced by the slice, and a slow monitor's turn would be four times as long |
| Come while there is room for state | Room is made only after a step, so a longer one loses more rows. `LateWithLittleRoomTest` showed that |

A first receive is given to its send's cell where that lies, among the new cells or in its row.

All of a monitor's partitions take the same number. At first each took what fitted, so the empty ones ran ahead and the busiest fell behind. `ReplayWithLittleRoomTest` showed that.

The simulation charged a slow monitor for one slice in each turn, so its overloads became four times as mild. `FULL_LOG` failed, since no log dropped anything. It now charges for every slice that a turn takes.

## What may differ

No verdict does. But tidying is lazy, so an event that has expired can stay in its row for a few slices more. A report may then name it as a match that was outside its window.
We first put visits off only on the short path, and `compare` showed that in three cases of 700. Both paths now do it, so only the verifier tests it.

# A tester of the limits

A tester who had written none of it read the changes to the monitors since dd37c300a, checked the changed fault tests, and overloaded real monitors in [new shapes](../../experiments/shapes-of-overload/README.md).
It found one bug, [a hot key in a burst](../bugs/overload/hot-key-is-passed-around.md), and no lost data or wrong answer.

## Fault tests that had come to ask for less

| Test | What | Now |
|---|---|---|
| `causeline verify`, and the audit | A notice has no keys, so that of a gap for one key excused any late report of its rules. The verifier's code had not changed, so no list had it | Mended. Braid and Loom still count a notice so, for time alone |
| `burst-goodput` | It was made stricter and marked open, so nothing guarded its old demand | Two rows |
| The property test | It no longer declared a node gone while its batches were under way | Taken back |
| `ExitIT`, `AllHooksTest` | One step stays undecided at an exit, and three more hooks may replace an object | Accepted as recorded costs |

Braid's run for timer-after-a-persist-loses-its-cause had been replaced by a direct case. It was run once more, and passes.

## What held

Each row is one run of the simulator, checked by `causeline verify`. None had a false, missed or changed report, a false link, a short chain, or a violation that had neither report nor gap after 10 s.
The cores were shared with other work, so the runs say little of speed. "Starved" ones also had a low priority, and fell up to three minutes behind.

| Shape | Violations | Reported | The backlog |
|---|---|---|---|
| A tenfold burst with two monitors killed and restarted, and old acks | 411 | All | There was none |
| The same, starved | 717 | All | Not drained in 240 s |
| Such a burst and deaths, with a node frozen for 14 s | 2,069 | All | Drained |
| A burst with one monitor frozen for 18 s, and awkward flows | 1,039 | All | There was none |
| Five squeezes of 5 s from three cores to one, with slow hops | 1 | All | Drained |
| Hot keys in a burst, at 200,000 a second | 287 | All | There was none |
| The same at 450,000 | 642 | All | Drained |
| Hot keys and two deaths, starved | 411 | All | Not drained in 240 s |
| Seven monitors, two deaths and awkward flows, on crowded cores | 557 | 554, and the rest under gaps | Not drained in 120 s |
| The same, starved until the majority was lost | 684 | 351, and the rest under gaps | Not drained in 240 s |

Four restarts in turn under `teams.rules` have no result, since the starved verifier was stopped.

Reading found no fault in these:

- A repeated question is answered once by its ticket, and no new process can reuse a ticket.
- A waiting spare copy is sifted by the same keys as a stored one.
- The new order of partitions changes only ranks past the second, so an upgrade leaves each checkpoint's owner and first backup where they were.
- A page's notices are read before its items, so no older version follows one.

## Leads

- No run is known to have filled the log's index, so shelving what quick partitions have passed was only read. A hot key with hundreds of nodes and a small heap should get there.
- No run counted how often `Sifting` ruled a slice out, and none had a slow reader of the feed.
- In starved runs, monitors that had just restarted took partitions back in the backlog, and replayed them. That may be turn-2.
- In two runs a reader's last `checkedThrough` was 13.5 and 14.7 s old. Its own calls may have been slow.
- A starved monitor that had restarted logged once that Ratis could not rename `raft-meta.conf.tmp`. It rejoined.
- `UnreadJoins` now trusts the intake's gap for a node that ran unheard. The leader's own gap also named rules that were not yet compiled, and the intake's does not.
- `reports --follow` prints the notice of a gap for one key as a gap of the whole rule, with no mark.
- Tenfold bursts that repeat were not tried, since the simulator makes only one. The squeezes stood in for them.

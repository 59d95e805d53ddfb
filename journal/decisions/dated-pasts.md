# Unknown and lost pasts have dates (jolt-1, jolt-2, jolt-5)

## The problem

A record with an unknown cause counted as a loss at its own time. That is right for a message, which is received once. But a periodic timer names its set-up at each tick, and a kept future its completion at each read.
So one fault ended reports for good, and no test lasted long enough to see it.

| Id | Fault | Then |
|---|---|---|
| jolt-5 | A timer was set before its JVM had joined | 0 of 69 races were reported, with no open gap to show it |
| loft-1 | A breaker changed state while its node was off | The same for each step that used it |
| jolt-1 | The agent's process died once, in a JVM with a timer | Once the logs had dropped the old node's batches, each tick seemed to show that it ran on. 0 of 69, and 0 of 75 on a healthy peer |
| jolt-2 | A JVM was killed, and a peer kept a future with its reply | The same |
| None | None. A timer is older than the archives | Found while writing the test. Under a rule that reaches over 2 minutes, its set-up counted as lost |

## An unknown past

| Option | Outcome |
|---|---|
| Record the unknown past once, and hand on that record's stamp | Nothing can be recorded while the node is off, which is the main case |
| Let one anchor record stand for all unknown pasts before it | Chains would show it as a shared cause and a fork, which is a false link |
| Take the stamp's clock as the date | Any hook that writes an unknown stamp with an old clock would give a false report. The safe value must be the default |
| Date by the machine's own clock, and convert | The two clocks run apart, and cluster time can stand still. The date could be too early |
| **Put the date in place of the record's id** | Chosen. A negative id is unknown, and -1 has the greatest date. It travels through stamps, the ring and replies as it is, and a batch packs it like a cause on another node |

While nothing is recorded no clock is read: the stamp has the date 0, and the recorder raises each date to the moment at which it last began to record. That also covers dates from another cluster's clock.
So a later `off` makes old pasts young again, at a time that has a gap anyway.

A date is set only where the send has surely been made: in `SetUp`, in `Completion.send`, in `Act`, and at the first read of a complete future. We first meant to date in `Completion`'s constructor.
That is unsound, since Guava's hooks note `Completion.UNKNOWN` on a future that is not complete yet.
A review found one more such place: a `FutureTask` that is taken out of a pool's queue [may come back from anyone](../bugs/futures/close-1b-discarded-tasks.md). Dated at its removal, it gave 20 false reports of 20 (`close-1b-future`). Its `SetUp` has no date.

A slice announces one loss for all its dated pasts, at the latest date. A path through one begins by its date and ends after its record, so it holds that moment.
A wrong clock may give too early a date. Its node's records are then lost, so a window that begins inside a loss of that node does not trust the date.

## The old send of a node that has ended

A message from a `gone` node shows that it may run on, and [that must stay](../bugs/gaps/gale-1-ended-node-still-sends.md). The monitors could not tell a late receive from a late send.

| Option | Outcome |
|---|---|
| Do not take a node for ended in a silence just because the log has forgotten it | A lost machine is ended in a silence, and its old replies ended the reports at once |
| Keep each node's last shipped record in the roster | The reply may be among the last records, which a lost machine never ships |
| Let key owners remember the highest record that they have heard of | State in every checkpoint, and a future that is first read an hour later still gives a gap with a false reason |
| **The receiver says when an old cause was sent** | Chosen. The stamp has the clock. If that is over 5 s old and from another node, the ring carries it in one more word, and the batch in one notice for each such node |

## A record that is older than the archives

Asked for a record, the archives now also say which slices they hold. If those cover the window and lack the record, it is earlier. The recent slices were always read that way.

**What that got wrong.** No slice lacks a piece of a node that has ended, so the records of one that ran on passed for earlier ones too. An order through it gave a false race, which a sweep of such hops found.
It was so before for recent slices. Such a record now counts as lost.

## Cost

`bench/run agent-cost` ran three times before the change and three times after it, in turns, on two cores of an overloaded machine. Allocation is the same: 96 bytes a message and 193 a callback.
The added time was 313 to 763 ns a message before and 317 to 570 after, and 228 to 264 ns a callback before and 179 to 298 after. That noise would hide any small change.
A message from another node costs one more load and comparison, which this benchmark does not reach.

## Not changed

A restart of an agent's process, and a restore, give a short `peer-without-agent` gap. Until a JVM has joined its frames carry no stamp, and its peers cannot tell that it ever will. That time is unrecorded in any case.

## Tests

`DatedPastTest` has each case, and for each a twin in which the past does reach into the window and nothing may be reported. `lab/finds/run jolt-1 jolt-2 jolt-5 loft-1 loft-1b` run on real processes.

The random faults of `mill-faults.py` now make a timer, a stream or a thread and a kept future every 0.7 s, and all of them go on beginning flows for 190 s after the last fault. These runs had three shared cores:

| Release | Seed, and seconds of faults | Violations that were reported, from a minute after the last fault | Open gaps |
|---|---|---|---|
| 0.7.0 | 2, 50 | 20 to 32% of each 10 s, once the logs had forgotten the ended nodes | 2 |
| This | 2, 50 | All 2,339 | 0 |
| This | 1, 80 | All 4,525 | 0 |
| This | 3, 90, with all five monitors and seven agents' processes killed | All 2,281 | 0 |

Seed 1 had twice the load, which overloaded the cold monitors. During its faults 50 answers were late, and three gaps reached 12 s behind `checkedThrough`, which was not traced. Seed 3 was starved too, and its gaps for overload reached further back.
It also showed that a sequence with no `history` has gaps for good after any loss, since its first event may lie in it. That is right, but nothing said so. `rules check` now does.

# Hints in the stamp, or footholds alone

## The problem

Most questions put to the search have the answer "yes, ordered". A witness that travels with the message could answer them
with no search: the stamp would carry the ids of the two newest rule-relevant events in its past, and grow from 16 bytes
to 32. A simulation made before any code had such hints proving every healthy flow whose release came at once, and 3% of
those whose release came 8 s later.

The product was built with the bare stamp. Its search first tries the earlier event's receives and the later event's
causes, and an old event keeps its first few effects as footholds. Hints were built afterwards, to see what that had cost.

## What was built

[`experiments/hints`](../../experiments/hints) computes every record's two hints while a ground-truth log is replayed, and the
search returns at once if a hint fits. It flatters hints in two ways. "Newest" is decided by exact clocks, for which a
32-byte stamp has no room. The agent's cost of merging hints on every receive is not counted. It is unfair in one: the
hints are in a side table, so reading them can cost a cache miss that a copy kept with the open match would not.

The log is a tenth of the reference load: 40 nodes, 150,000 messages a second for 95 s, 15.5 million messages, with bugs
in one flow in 200. Every run gave the same report ids, with and without hints, and no gap.

## Results

| Orderings that hold | 20 rules | A hint proves | `paid-release` alone | A hint proves |
|---|---|---|---|---|
| Found by the search's first moves | 2,888,952 | 1,120,763 | 731,849 | 391,506 |
| Found by a foothold, the earlier event having expired | 59,479 | 0 | 13,748 | 0 |
| Found only by a full search | 2,621 | 0 | 766 | 1 |
| All | 2,951,052 | 38% | 746,363 | 52% |

| | 20 rules: bare | With hints | `paid-release`: bare | With hints |
|---|---|---|---|---|
| Stamp, bytes | 16 | 32 | 16 | 32 |
| Batches, bytes a message | 17.0 | 19.2 | 15.1 | 16.1 |
| Records visited by searches, millions | 10.9 | 7.1 | 3.0 | 1.8 |
| Engine CPU seconds, three runs | 23.1, 20.9, 20.4 | 19.7, 21.3, 21.3 | 9.9, 9.4, 9.0 | 10.4, 9.3, 9.9 |

CPU is the engine thread's time, in alternating runs pinned to two cores of a 32-core machine that other work kept
overloaded (load average 55 to 75). The visits with hints are those of the bare run, less those of the hinted questions.

## Why the bare stamp stays

Hints prove only what was already cheap. The questions that they answer cost the search 3.4 records each, and the saving
in CPU is smaller than the spread between runs. They proved one of the 3,387 orderings that needed a full search, and
none of those that needed a foothold. The likely reason is that a busy actor overwrites both slots at once, and paths through one
are what makes a search long. More rules make it worse, since more events compete for the slots.

Footholds would be needed anyway, and they cost the application nothing. Hints would double the stamp on every message
and add work to every receive, against a budget of 3% on the application's p99.

Not measured: the full load, where shared actors are busier and full searches longer. Hints should fade faster there too.

# Crossings in the engine

## The problem

Two correct services that talk through a journal's query, Kafka, HTTP or gRPC got 40 false reports in 40 verdicts. The engine knew one kind of link,
a stamp, and took every read for a root. [The hooks for positions](crossings-by-position.md) and [for calls](services-1-calls.md) have their own entries.
This one is about the records and the searches. The options that lost were weighed on paper and not built, so they have no figures.

## Where a read meets its write

| Option | Outcome |
|---|---|
| Join them while a slice is linked | A read can be hours after its write, and the write's offset can come after the read. The linker sees 100 ms |
| Keep a table of positions on every monitor | Memory grows with the traffic, and a replay outruns any size |
| **Index both by position, and let a search ask** | Chosen. It is how recoveries are found (`KeyedRecords`), and the archives answer it unchanged |

The price is that no witness passes a crossing, so every correct flow across one asks questions. One monitor decided 3,000 shipments at about 110 a second,
on four cores that it shared with the services and the broker. Nothing higher was tried. A witness for crossings is the next step for speed.

Each slice tells every partition when each *channel* (the journal, requests, responses, and 60 groups of topics) was written and read.
A search asks only where both happened. So a run with no crossing, and a server that calls nobody, ask nothing more.

A link needs a position, an equal proof (a timestamp or a writer), and no second write that fits. With the proof left out, 60 of 600 random cases fail, 58 by a false link.

## Exits and entrances

| Option | Outcome |
|---|---|
| An unknown cause, as for a message with no stamp | That is a doubt for the whole fleet. One call would undo every report around it |
| Unknown if any exit follows the first event and any entrance precedes the second | Every server has both in every flow |
| Unknown only if such a pair fits | Wrong. A gateway turns a response into a request, and the two ends do not fit |
| **Search on through every pair that fits** | Chosen. It begins only when the sure search has said no, and an exit of one side is earlier than an entrance of the other. A path found then is only possible |

With exits ignored, 35 of 600 cases fail: 14 false reports, 20 misses and one late report.

## A `persists` that comes after its read

`persists` is recorded when the journal confirms, and a query may have read the event by then. So a link to the write does not make
"the release is preceded by the persisted capture" hold, and a link to the confirmation runs against the clock.

| Option | Outcome |
|---|---|
| Record `persists` at the write | A send between the write and its confirmation would then follow it. That is the very bug that such rules seek |
| Widen every search by the longest confirmation | Searches against the clocks have a small budget, so healthy runs would get gaps |
| **Only a search that starts at a `persists` begins with its reads** | Chosen. Only clauses that name `persists` widen their windows |

A verdict by absence must also allow for a `persists` that has not been recorded yet. So partitions list the writes that their own slice left open,
and a trigger waits if such a write was read in its past. The same list gives the Kafka writes that have no offset yet. The waiting is that of tentative steps.

## `through`

It passes the threads that write and read a crossing, and a record does not show whether its thread will. A search that keeps a state for each path
would be exact, but each side keeps one visit for each record. So the search passes all threads and streams, and the path that it finds is checked.
If that path is not allowed and the strict search finds none, the answer is unknown. That was needless in 1 of 2,500 random cases, and it stays a limit.

## What the property test found

The first 1,500 cases had no false report and no miss, and that was misleading. The next 3,500 had five.

| Found | Cause |
|---|---|
| A false report | A `persists` that may precede earlier records also preceded itself |
| A miss | A step count that waited for an offset still counted as watching, so it skipped the steps of that time |
| A miss | A write was lost and its position was not. The look-up for older writes took the read for explained |
| A needless gap | A step count kept "undecided" as its final answer |
| A needless gap | Early reads widened a window on both sides, and for concurrency too |
| Short chains | A report was stored, or grew, before the producer knew its offset |

One wrong guess: that random runs would test early reads. An engine that ignores their clocks gave no wrong verdict in 600 cases that had them,
since such a read seldom decides a trigger. `CrossingsTest` has that case for each relation.

Real load found one more. Each chain read 10 s of a polling thread's earlier reads, a slice a round, and 1,792 of 3,000 triggers of one rule gave way.
A chain now stops at the latest read, and all were decided.

# Crossings in the engine

## The problem

Two correct services that talk through a journal's query, Kafka, HTTP or gRPC got 40 false reports in 40 verdicts. The engine knew one kind of link,
a stamp, and took every read for a root. [The hooks for positions](crossings-by-position.md) and [for calls](../bugs/services/services-1-calls.md) have their own entries.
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
| One event with two ids | A confirmation was sought over less time than its write was found in. So a chain had the bare write, and its `persists` too once the report grew |

One wrong guess: that random runs would test early reads. An engine that ignores their clocks gave no wrong verdict in 600 cases that had them,
since such a read seldom decides a trigger. `CrossingsTest` has that case for each relation.

Real load found one more. Each chain read 10 s of a polling thread's earlier reads, a slice a round, and 1,792 of 3,000 triggers of one rule gave way.
A chain now stops at the latest read, and all were decided.

## A change of hashing

A journal's position is hashed while any id is. With a `hash` line added or removed between a write and its read, all five relations of `CrossingsTest` gave a false report.
The first test hid three of them: its dock started after the change, which puts every hand-off in doubt. The property test did not hash positions at all, and now does.

| Option | Outcome |
|---|---|
| Count reads among the forms of entities' ids | That is a doubt for every search in the fleet. And those forms include whether a home is named, which no thread does |
| Hash positions always, or find them by a few bits | The key can change too, and a salt would have to be shared by all JVMs |
| **Note when each form of position was used** | Chosen, and the only one built. Where a search spans two, a write may have more reads, and a read with no known write may have one |

That showed two older holes. An open write whose reads might be missing raised no doubt, and a walk of causes stopped at a `persists` although an unfound read could be earlier.
[Free names](free-names.md) already gave a doubt. A [call's stamp](link-hosts.md) under another key counts as none, so its read is an entrance.

## The test's excuses, checked against the contract

| Excuse | Without it | Outcome |
|---|---|---|
| A confirmation is not delayed past a send or a `Close` | 4 of 1,500 cases with early reads failed, but only one for that reason: its event came after its history's end | Kept. Of the others, one lacked its fork and one showed an event twice; both are fixed. In 100000002698 a confirmation can take longer than the window, and one trigger is unchecked |
| A free name's bound is skewed with its end | Not run. An agent takes the bound from that end's own clock | Kept |
| A `through` beside other threads may give a gap | 1 of 2,500 | A fault, now listed. The excuse holds only for that rule's own gap |
| Nothing is owed beside a death | Long forward windows gave up, with no write in the trigger's future | Undone, but for those windows, which are listed. 1 of 400 cases with an unrelated death still fails, and was not traced |
| A chain may stop at any crossing under any fault | 6 of 2,500 failed beside a death, at Kafka writes, whose positions can be lost | Narrowed to the faults that can lose or change a position. At a true exit a chain must stop, since no link is guessed |
| The leader's gap, from the beginning of time, beside any fault | 8 of 400 cases with stuck steps and a late node were late | With the real gap's bounds and time, all 8 pass. So the stand-in now has those, and only beside a late node |

One of 1,000 later cases (seed 140005002582) named a fork from which the report had no path to the match. The fork was a true cause, but it was chosen among the match's causes as they are built alone.
The report had left that wait out of the match's chain, and showed it only as a cause of the trigger. A fork is now chosen only among the events that the report's own links lead from to the match.

## The last sweep

At 857d50db, 8,000 seeds from 130,009,000,000 gave 23 failures, and 8,000 from 40,009,000,000, which draw no crossings, gave none.

| Cases | Fault | Find |
|---|---|---|
| 1 | A false report of `must be followed by dead letter`. Shrunk, it keeps `CROSSINGS`, `EARLY_READS`, `UNRELATED_DEATH` and `PERIODIC_TASKS`. The trigger (n1.178) leads to a journal write (n1.190), which the lost node n2 reads before its match (n2.78). That loss did not count: see [below](#a-lost-reader-of-a-journal) | crossing-false |
| 1 | "The order of two events could not be found", with `OLD_EVENTS` | crossing-old-order |
| 21 | An unrelated node's death leaves a trigger unchecked | unrelated-causes, probably |

`services-1b` reported 26 of its 40 races in one run, where it demands 30. Earlier runs of it and of `services-1e` gave 34 to 38.
In two of those, the ground truth showed that the stream and a shared dock truly ordered the rest. The run with 26 was not checked that way.
Both are listed as open with their limit unchanged. A sound test would demand exactly the races that the ground truth leaves unordered.

## A lost reader of a journal

The false report came from a narrowing that was meant: a lost node was taken to query no journal unless it had said that it has the persistence library.
The property test's nodes never say so, and a real JVM says it only as it makes an actor system, which it may do while it is lost.

| Option | Outcome |
|---|---|
| Let the test's nodes say it | Not built. It hides the real case |
| Trust the node's word until any query is seen | Not built. The lost node may be the only reader |
| **Any lost node may read any write, as the contract says** | Chosen. `IncarnationsTest` had a case that demanded a report there, and its write now lies outside the trigger's future |

Going through every verdict by absence showed two more, and `CrossingsTest` failed for each before its fix. An open `must not` window ignored journals, so its gap came only when it closed.
And `unless` ignored a lost node that a call reaches and returns from, which gave a false report.

## Steps on a lost reader

A sweep of 100,000 seeds from 130,020,000,000, at abc8346f, had two silent misses, one false link, three short chains and 223 needless gaps. So 8,000 cases had been far too few.

Both misses had a window of steps with no time. The trigger led by a crossing to an unrelated node that was lost, and the named actor took its steps there.
The doubt about crossings was raised only when a window closed, and this one never seemed to.

| Option | Outcome |
|---|---|
| Prove that the trigger leads to no write, whenever the window is counted | Not built. Its future can gain a write while its key sleeps |
| Count every lost node against every count of steps | Not built. Windows that close at once would lose their reports |
| **Flag a window that can last over 5 s, and is still open when first counted** | Chosen. Open `must not` windows do the same, and it shares their needless gap (unrelated-window) |

The false link was the verifier's mistake (seed 130020077412). The record that pairs a write with its `persists` was lost, so the chain showed both, and linked them in their true order.
The log has one event for the two. The verifier now accepts that pair, in that order only.

## Needless gaps beside an unrelated death

**unrelated-window.** The first option above was built after all. A trigger's future can gain a write while its key sleeps, but a sweep wakes all keys and holds `checkedThrough` back. So a trigger that has shown
its future to have no write asks for a sweep at the next write. Sweeps come every 1.5 s at most, and the proofs are rationed, so about 750 open triggers of a clause on a monitor stay checked, and the others are flagged as before.
The cost of those sweeps under load was not measured. A timer for each trigger was rejected, since `checkedThrough` could pass a write before the timer fired.

**unrelated-causes.** A read's producer had not yet learnt its offset, so the read looked like one of a lost write, and that answer was noted for good. It is now undecided while such a write is awaited.

| Seeds from 100,000,000,000 | Needless gaps |
|---|---|
| Before: 1,500 cases of `LOST_MACHINE`, with long windows excused | 32 |
| After: 1,200 cases of `UNRELATED_DEATH`, with nothing excused | 14, and no wrong answer |

The two sets overlap only in part, so this shows that some remain, and not by how much they fell. Their causes were not traced (unrelated-rare).

## Two more short chains

| Seed | Cause | Fix |
|---|---|---|
| 130030091930 | The engine's. A window closed by time while the only path to its first step crossed by a Kafka record that was read, but had no position yet. The report was stored at once, marked incomplete, with the step and no path | `Ways` lets the report wait for that position, as the read of a cause does, for 6.7 s at most |
| 130030035526 | The verifier's. One step joined a response twice, and its node's clock was 30 ms ahead. The first read was placed on the second join, which was nearer in time, and that left the second read only a later wait | Before it places any event, `Placement` drops a read's waits if a join of the same lane fits and is a cause. Every link and duty is checked as before |

`RareCrossingsTest` has both seeds.

# Counting steps where a clock may have fallen

**Problem.** [One search spoiled three large runs](proof-runs.md#what-stands-in-the-way): that for `within N steps`, when a message took seconds to reach a busy actor.
But [news](flows-with-no-search.md) settles just that case with no question, and it was in all three builds. So why did it fail?

## The cause

We first took it that slow hops were enough. `bench/run reference --stall 4000` holds back a seventh of the nodes' messages for 4 s, and with it `paid-release` asked only twice as much as in health.

News is a clock. Where [a clock may have fallen](clock-falls.md), it must be older than the trigger by twice the worst error of *any* node. A busy actor takes more than N steps in that time, so each of its triggers needs a search.
Three things make that likely just when hops are slow:

- A fall is feared after any loss, beside any crossing, and when an overloaded or new owner cannot ask the slice before. One such slice counts for every trigger that is still in flight.
- A stalled node states a large error.
- The search then went far back through the actor's backlog, since it held news against the clocks' error even where no clock fell, and took none beside a loss. It fetched each sender's record only to see its clock. It also grew four times as much forward, from a busy dock.

The clusters' profiles fit that. The method that only runs beside a feared fall has 17 samples in the storms and none before them. They do not show why the fall was feared.

## Options

| Option | Verdict |
|---|---|
| Count only the falls within the clocks' error of the trigger | Sound, but it changes the checkpoint, and does nothing beside a loss or a crossing |
| Follow the trigger forward, only for the clocks' error | One or two questions for each trigger, which is 50,000 a second in the burst |
| Let the agent keep a second news, of all nodes but the last sender's | The simplest for the monitors. It costs each step of the application, and changes batches and archives |
| Take a lower clock on the trigger's own node for proof | Unsound. Stamps push each actor's clock apart, so only a node's ids are in order |
| **Feeds** | Chosen |
| **Let searches go by ids and news too** | Chosen, for the actors that have no feed |

## Feeds

A record of the trigger's node with a lower id cannot follow it, whatever the clocks do. A busy actor's backlog mostly comes from one sender.
So if an actor takes three steps in a piece, and all that reaches it there is a plain message from one node, the slice's outline has a **feed**: the record that it goes on from, its news, and the highest cause up to each step that lies just before some event's window.

The key's owner follows feeds back, piece by piece, until their news is older than the trigger by the whole error. If each highest cause is below the trigger's id, no older step follows it. The same lets a count wait while the message is still in the queue.
Each feed names the record before it, so feeds hold in slices that lack other nodes, where tallies do not.

**The first form was useless on real traffic.** In a tape of two real JVMs, none of 2,008 busy pieces had a feed, since a truck reads an old future before each send. The simulator has no such read.
A feed now also names the highest result of its own node that was read, which must lie in a slice before the trigger's error. Then 1,960 had one.

Two smaller changes came from reading and from the new test:

- News replaced the older step's own clock even where it gained only a hop of 2 ms. But that clock needs only two nodes' errors. News is now used only if it adds an eighth.
- A trigger that had once counted no step asked a question at its next visit, where the tallies still showed none.

Of the eight mutants `feed-*`, the property test catches four, with `ONE_FEEDER`, and unit tests the others. Its first form had five feeds in 60 cases, and missed both mutants that were tried.
It also passed 250 cases with a fall always feared, which is where feeds say yes.

We also let searches take news beside a loss. **That gave a false report,** and is [undone](../bugs/clocks/news-from-a-wrong-clock.md).

## What each gains

`bench/run reference --rate 150000 --nodes 42 --seconds 18 --seed 311 --stall 4000 --clock-error 100000 --rules paid-release.rules`, with `Coverage.fallSince` patched to fear a fall always.
An error of 100 ms at this rate stands for 10 ms at the reference load's. These are all questions, which do not vary between runs. Each run had the same 30 reports.

| | A fall is feared | None is |
|---|---|---|
| Before | 17,297 | 3,111 |
| Feeds alone, in their first form | 4,115 | |
| The searches' changes alone | 6,386 | |
| All | **2,425** | **2,060** |

The machine was too crowded to time them.

## Keeping a wide search's cost to itself

A slice's owner answered questions in their order, 48 at a time. So in a storm each round of a report's chain waited behind all the searches, and a batch of wide ones held up the cells.
Questions about over 128 records now have a queue of their own. They come after the others' replies are sent, twelve at a time, and at least one batch in each turn. `QuestionStormTest` shows the order. Its gain under load was not measured by itself.

## Under load

In the tenfold burst on ten machines, with simulators that fell 4 s behind, step windows then took 8% of the judging threads' time, nearly all of it in tallies and feeds. Their searches alone had taken a third. That run [failed all the same](proof-runs.md).
[With two of five monitors killed](the-tenfold-burst.md#after-the-feeds) there was no storm of questions.

## What is left

- An actor that hears from several nodes within the error has no feed. Unless something is lost, its search now ends at that error, however long the backlog. If a fresh message from elsewhere comes first, the search spans the whole flight, and the answer is mostly a true violation.
- Beside a loss, a trigger whose event takes over a second is counted with a question, and left unchecked, since the steps may be on the lost node.

# Deciding happened-before exactly

## The problem

A rule such as "the release must be preceded by the ack" is about Lamport's relation over two million actors. A clock
comparison can refute it and never prove it, and a vector clock would be megabytes a message. The stamp may be 32 bytes,
and an application thread may spend about 70 ns on a message. The monitor has to answer some 100,000 such questions a
second, nearly all with "yes", and a few dozen with a "no" that must be right.

## What was chosen

**A 16-byte stamp that names the sender's latest record.** A node writes one sequence of records, so a record's id is its
node and its place in that sequence, and the monitor finds it by indexing an array. The edges are the chain.

**No record for a send that no rule names.** Its receive says all there is to say: which record it came after, and which
send after that record it was. A send that a rule names is a record of its own, which splits its step. That makes every
event that a rule can speak of a vertex, and happened-before plain reachability between records, with no positions
inside a step to compare. The reference load comes to 1.45 records and 18 bytes a message.

**A clock that need not tick.** The clock is the maximum of measured time, the actor's last clock and the stamp's. It is
used only to prune, where "no later than" is enough, so it can be in microseconds and a hot actor cannot run it ahead.

**One search, seeded with the likely witness.** The plan was three tiers: clock, witness, search. The witness turned out
to be the search's own first moves: the earlier event's receives on one side, the later event's causes on the other,
meeting on an actor. So there is one piece of code, and a healthy flow costs about a dozen visits. A library hash map
would cost more to clear than that, which is why `VisitMap` exists.

**"No" has two proofs.** Either nothing was lost between the two clocks and the two sides have passed each other in
time, or the later event's whole past back to the earlier clock has been seen. Anything else is unknown, and a gap.

**Excerpts for what outlives the step log.** Two thirds of the way through the log's length, an event that is still held
copies itself and its first effects (its footholds), and an open trigger also its causes. Excerpts are laid beneath the
log, so the same search and the same chain builder run on day-old events.

**Verdicts are recomputed, not evolved.** A key holds its events as four-word cells, and a trigger is judged afresh from
them whenever something could have changed. There is no automaton to keep right under late, repeated or lost records.

The hints that the plan proposed for the stamp are measured in [hints-or-footholds.md](hints-or-footholds.md).

## What was considered and not built

| Option | Why not |
|---|---|
| A ring for each thread, with the thread in the id | The id stops being an array index, and a watermark has to cover every ring. One shared counter costs a few nanoseconds. |
| Ignoring a silent node for "no earlier event" unless someone has heard from it since | Unsound with entities: the ack can be on the lost tail of one incarnation and order the next, on another node, with no message between. |
| A table of actors on the monitor | Two million objects with churn. Records carry a 64-bit actor key instead, and each epoch names its actors again. |

## What failed

The rarest faults are in [last-wrong-answers.md](../bugs/order/last-wrong-answers.md), and the cost of a loss in
[node-killed.md](node-killed.md).

The first run of the property test, against a verifier that was written without sight of the engine, failed 178 of
3,000 cases. These faults, and those that fault tests found later, are worth remembering:

- **The one shortcut that kept a memory gave the only false reports on real machines.** An hour's deadline cannot ask
  again about a match whose records have expired, so a trigger remembers that nothing up to some time counted. A match
  that came late from a paused node fell before that time, was judged once while still in doubt, and was never looked
  at again: 23 false reports in a ten-minute fault run. The memory now advances only over time in which nothing was
  missing.
- **News of a loss arrives before the loss does.** It comes with the fastest node's batch. Open matches were judged
  again at that moment, against a time that the frontier had not reached, and looked clean. A match whose closing event
  was lost then stayed open for ever, with no gap.
- **"Pending" is a claim about a time.** A doubt about an old step was dated by the frontier, so with one node always a
  little behind it was pending for ever while `checkedThrough` moved on.
- **A late trigger cannot be convicted by what is present** where the clause has an `unless` or ends with history: the
  event that would have excused it may have been dropped already.
- **A list of receives that mixed the log and an excerpt could loop,** since the two are linked in different orders.
- **Eight footholds were too few.** With 12 the reference rule `right-truck` proved its order after the ack had expired;
  with 8 the truck was not among them, each failed search ran to its budget, and judging went from 0.5 to 5.6 µs a
  message. It is 14 now, and a search from an expired event gets 1/256 of the budget. A flow whose only link to an old
  event lies deeper than that is unchecked, never misjudged.

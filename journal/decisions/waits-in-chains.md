# A chain leaves out a thread's waits for other work (K24)

## The problem

A thread waits for 600 asks and then breaks a rule. The report's chain had about 1,000 events of those asks, and said that it was incomplete. The verdict was right.
A result that a thread made and read causes all that it sends later, and a chain held all causes. In one real application's report, 364 of 372 events were such waits.

| Option, on paper | Why not |
|---|---|
| Let only a thread's latest waits be causes | `must be caused by` would falsely report a thread that reads several answers and then sends |
| Show only the nearest waits, and call the chain complete | Nothing would tell the reader that causes are missing |
| Show only the nearest waits, and call it incomplete | `complete` would still mix "evidence is missing" with "we chose to stop" |
| A list of cuts in the report, each with its event and reason | A report grows by events, and a mark on the event needs no rule for merging |

## The design

Causes are unchanged, so no verdict is. Of the waits before one event, `Waits` keeps:

- those on a path that the verdict rests on, or that receive one of its matches;
- those that carry one of the report's values, in any field. An answer such as `Done` has none, so the latest 8 are also told by their causes, back to the thread's request;
- the latest, unless it carries another value in a field where the rule expects one of the report's;
- what a strand was begun for: the results of a callback, or an HTTP request. `Future.sequence` is many waits of one flow.

The event gets `waitsLeftOut`, and the chain stays complete. The field is left out when false, so stored reports read as before, and the ledger's format is unchanged.

## Old waits (old-wait-busy)

At first a thread's records were read for 10 s and no further, so an older wait of the report's own flow was left out of a chain that said it was complete.

| Option | Finding |
|---|---|
| Read on | Each slice costs a round of questions: 1,200 for 2 minutes. Not built |
| Call every such chain incomplete | The truth is there to be had. Not built |
| List waits by node, thread's name and value | One round, and most often no record. But a pool's thread begins afresh at each task, and no record names its strand, so this alone would guess a link |
| **That, and follow the strand back only if it finds a wait, or cannot tell** | Slices also list where a thread goes on from an earlier piece. One round finds those places for 50 s, and a second asks all their slices for the strand's first record. `OldWaits` joins the answers |

## Wrong guesses

- Keeping "the latest wait" of each event keeps all 600. The request of ask 600 has answer 599 as its latest wait, and so on. So a thread's latest wait has no place of its own behind another wait of that thread.
- The first plan trimmed only threads' own strands. But a thread that the application starts is a task for its first second, which is time enough for 600 asks. So every strand is trimmed, and a callback's results are told by their clocks: they were there when it began.
- With the lists in place, a thread that was busy for 30 s still gave an incomplete chain. Reading its last 10 s had used up the chain's 48 rounds. Now 16 slices are read at most.
- A report that grew chose its waits by its new matches alone. The trigger then lost a wait that an earlier match had earned, and 1 random case lacked a fork.

## Limits

- A chain is incomplete if its thread's strand has waits that are lost or no longer kept, since any of them may carry its values. With no rule that needs the archive, that is after 2 minutes.
- A strand is followed for 12 stretches, which is 10 minutes of a thread that is busy in every slice. If a wait with the report's value lies further back, the chain is incomplete.
- Slices that 0.5.0 archived list no waits by value, so an archive that has some of a node's time gives a partial answer, and an old thread's chain is incomplete.
- A latest wait that has expired still makes the chain incomplete, since nothing tells whose it was.
- Waits within one step of an actor are all kept.
- The time that a chain takes was not measured. The waits are still fetched, though their causes mostly are not.

## Tests

`lab/finds/run K24`, and the cases of `WaitTest` that begin with `aChain`. The verifier's `OwedCauses` excuses a wait only before a marked event, or in what a report gained later.
It demands the latest wait, a callback's results, and a recent wait that has the report's value in a field that is shown.

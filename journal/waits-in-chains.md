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

## Wrong guesses

- Keeping "the latest wait" of each event keeps all 600. The request of ask 600 has answer 599 as its latest wait, and so on. So a thread's latest wait has no place of its own behind another wait of that thread.
- The first plan trimmed only threads' own strands. But a thread that the application starts is a task for its first second, which is time enough for 600 asks. So every strand is trimmed, and a callback's results are told by their clocks: they were there when it began.
- A report that grew chose its waits by its new matches alone. The trigger then lost a wait that an earlier match had earned, and 1 random case lacked a fork.

## Limits

- A thread's records are read for 10 s before its latest wait, and 2,000 at most. The latest 16 are read for as long as the slices are kept, which serves a thread that waits long for one answer (old-wait-quiet).
  A wait of this flow from before that is left out, under the mark, though the contract keeps it (old-wait-busy). Each slice on the way costs a round of questions, so a full cure needs an index of waits by value. No bound but 16 was tried.
- A latest wait that has expired still makes the chain incomplete, since nothing tells whose it was.
- Waits within one step of an actor are all kept.
- The time that a chain takes was not measured. The waits are still fetched, though their causes mostly are not.

## Tests

`lab/finds/run K24`, and four cases of `WaitTest`. The verifier's `OwedCauses` excuses a wait only before a marked event, or in what a report gained later.
It demands the latest wait, a callback's results, and a recent wait that has the report's value in a field that is shown.

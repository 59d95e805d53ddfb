# A step that blocked was timed at its end (connectors-6, core-2, rules-4)

Found by the testers of the connectors, of the core and of the rules. The three finds have one cause.

| Id | How it showed |
|---|---|
| connectors-6a, core-2 | An actor with a stash, which every persistent actor has, blocked in a handler. A missed deadline was held, a receive in time was reported, and a hung step never existed |
| connectors-6b | The same for a `preStart` that blocked |
| connectors-6c | The same for an ask's callback |
| rules-4 | A mutable message's fields were read after the handler had changed them |

## Cause

A record was put off until the first send or the end. A message may yet be stashed, an actor's kind may still be open, and a callback might only pass its reply on. The record then took the
time and the fields of that later moment.

## Fix

- The application's own callback records its reply as it begins. This is exact.
- A step that is put off reads its fields as it begins (`Snapshot`). This is exact.
- The ticks' thread looks at what is owed every 10 ms. If a rule names the event, it writes the record after two looks when the thread sleeps, waits or reads a socket, and after 32 when it runs (`Debt`).
  The handler's thread goes on from that record. If it then stashes the message after all, that is a loss.

**The last is not exact.** Such a start or receive can still be timed up to about 30 ms late, or 330 ms if the code computes or waits for a lock. A deadline that is missed by less than that can be held.

## Tests

`LateIT`: `aStartAStepAndAReplyAreRecordedWhileTheirCodeStillRuns` and `aMessageIsReadBeforeItsHandlerChangesIt`.

## Cost

The ticks' thread wakes 100 times a second in place of 20. A step of an actor with a stash takes one more compare-and-set, and allocates a copy of the fields that rules read. A `name()` in a rule now
also runs for a message that is then stashed. None of this was timed. No format changed.

**A gap that this fix added (hooks-6, found by the tester of the fixes).** A handler that waits for over about 20 ms and then stashes a message whose receive a rule names now gives a gap, where 0.2.0 had none.
It is kept, since the wrong verdicts were worse. The tester also saw that loss once with no wait, on a crowded core. The likely cause, which was not reproduced, is that a thread parked while the ticks' thread looked
at its debt, and so seemed to wait. It now yields instead.

## Designs that lost

- Claim the step's slot in the ring as it begins, and publish it, or a blank, when it is known whether the message was stashed. The time would be exact, and the patience could be long enough to cure hooks-6. But every
  slow handler would then hold up all of its node's records, and a slot that is never published stops the ring for good. It was thought of too late to be tested under load.
- Write the record with the time of its start, and let the sender lag so that it still fits its slice. That would be exact up to the lag. But a batch ends at the last record of its slice, so it would also hold up to a
  whole slice of later records, and there was no time to show that the engine copes with that.
- One short patience for every thread. A handler that loads classes or loses its core before it stashes would give a gap in a healthy run.
- A loss for every slow step. Any application with a slow handler would be under gaps.

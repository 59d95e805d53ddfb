# A continuation takes its step's number from the outcome (hooks-6l-number)

## The problem

A continuation is shown at the step that its actor has reached. While a [step is tentative](../../decisions/tentative-steps.md) nobody knows whether that is step n or n - 1.
The agent wrote n. If the step was then withdrawn, a chain showed a step that the actor had not taken.

`within N steps` was never wrong by this. It counts the records of steps, each with its outcome, and reads no number. `WithdrawnStepTest` now shows that for both outcomes.

## The design

Such a record now has a negative step: the distance back to the tentative record. That record's outcome has the number. A chain asks for the outcome as a search does,
from the continuation's own slice on, so it is found for as long as the continuation is. While the handler runs, the report waits for up to 6.7 s, as for any undecided record.
After that the event has no `step`, and the report is incomplete. With a lost outcome it has no `step` either.

Two more of the kind turned up in the recorder, for steps that are withdrawn before the sender takes them.

- The sender kept the withdrawn number in its cache of actors, where another actor could take its place before the continuation's record came. It now moves to a table of its own.
- A step was counted before it had claimed its slot, so a continuation could carry the number into an earlier slot. It is now counted after its record,
  and a record has the lesser of the counts before and after its claim. We found this one by reading, and did not see it happen.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Always write n - 1 | Nearly every slow step is confirmed, so it would be wrong more often |
| Correct it from the partition's recent outcomes | They are kept for 5 s, and a chain may be built days later |
| Put the number and the distance in the record | It would widen every record's row in a slice for a rare case |

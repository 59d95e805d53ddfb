# A step that blocked was timed at its end (connectors-6, core-2, rules-4, hooks-6, agent-15b)

[Tentative steps](../../decisions/tentative-steps.md) have since replaced the long waits below.

Found by the examinations of the connectors, of the core and of the rules. hooks-6 was found by the examination of the first fix, and agent-15b was left by the fix of agent-15.

| Id | How it showed |
|---|---|
| connectors-6a, core-2 | An actor with a stash, which every persistent actor has, blocked in a handler. A missed deadline was held, a receive in time was reported, and a hung step never existed |
| connectors-6b | The same for a `preStart` that blocked |
| connectors-6c | The same for an ask's callback |
| rules-4 | A mutable message's fields were read after the handler had changed them |
| connectors-6d | After the first fix, such an event was still timed up to 330 ms late |
| hooks-6 | After it, a handler that waited over 20 ms and then stashed gave a gap |
| agent-15b | If another class made a typed actor's stash in the step that filled it, the message was received too early |

## Cause

A record was put off until the first send or the end. A message may yet be stashed, an actor's kind may still be open, and a callback might only pass its reply on. The record then took the
time and the fields of that later moment. A record that was not put off could not be taken back.

## Fix

- The application's own callback records its reply as it begins.
- A start or a step that a rule names is written as it begins, under a `Hold`: one word of its slot, which the handler and the sender change by compare-and-set. The sender stops there until the handler has sent, ended or stashed.
  A step that is withdrawn is shipped as an aside with no cause. A start is amended if the actor turns out to be persistent.
- The sender waits for at most 2 s, and only while under a fifth of the ring lies behind the slot. It then takes the record as it stands, with its true time.
- Each step of a typed actor with no known stash is held too, for at most 0.5 s.
- So is each step that a `within N steps` counts. Reading the fix showed that a step N+1 which hung was never recorded, if no rule named its message. The plan now names those kinds, in a capture that older agents pass over.
- Any other step of a stash actor is still put off (`Debt`), with its fields read at once (`Snapshot`). It holds nothing up.

## Tests

`LateIT` and `OrderIT`'s `lateStashElsewhere`, both seen failing; `HoldTest`; `lab/finds/run connectors-6 hooks-6 agent-15`.

## Cost

While such a handler runs without sending, all of its node's records wait, and so do the verdicts of every rule: up to 2 s of the 10. Many slow handlers do not add up.
A typed actor's step takes one more word and one more compare-and-set. A named message that is stashed leaves a blank record. A `name()` in a rule also runs for a message that is then stashed. No format changed.

## What was left

A handler that outlasted the hold and then stashed had been shipped as a step. [hooks-6b](hooks-6b-late-stashes.md) has that.

## Designs that lost

- The first fix: the ticks' thread wrote the record after 2 looks of 10 ms if the handler waited, and after 32 if it ran. The time was not exact, and the patience was short.
- Leave the slot unpublished. A handler that hangs would stop the ring for good, as only its own thread could end the wait.
- Write the record later with the time of its start. A batch ends at the last record of its slice, so it would also hold up to a whole slice of later records.
- Hold the steps that no rule names too, and delete `Debt`. Any slow handler of a persistent actor would delay its node, and a long wait before a stash would give a gap that no rule needs.
- A loss for every slow step. Any application with a slow handler would be under gaps.

# The agent ships an undecided step as tentative (hooks-6d, hooks-6h, wary-5, public-4)

## The problem

A stashed message is received when it is finally handled. So while a handler runs, and has not sent, nobody knows whether its step is one.
The agent held its node's records back for up to 3.5 s, and [read the handler's stack and bytecode](../bugs/actors/hooks-6b-late-stashes.md) to foresee a stash.
[Each new way to stash](../bugs/actors/hooks-6f-a-library-stashes.md) needed more reading, and three faults could not be mended that way:

| Id | What happened |
|---|---|
| hooks-6h | A library looked the actor up and called `stash` by name. The message counted as received, which gave false reports |
| hooks-6d | A handler that could stash and took over 3.5 s gave its whole node a gap. So did a set-up that hid its kind for over 2 s |
| wary-5 | In a burst the ring filled before the look had ended, so a handler that never stashes gave a gap |

A handler that hangs and one that will stash differ only in code that has yet to run.

## The design

The step is written as it begins, with the flags `OPEN` and `TENTATIVE`. The handler clears both when it sends or ends. After 100 ms, or with an eighth of the ring
behind it, the sender clears `OPEN` alone and ships the step as tentative. Both use compare-and-set on one word, so one of them wins.
A handler that has lost writes its new flags to a later slot, an amendment, and the sender makes the outcome from that. A quick handler pays what it paid before: one compare-and-set.

A set-up's records have the flag `PROVISIONAL`. Their amendment carries the true role. If the record is still in the ring it is pointed at the amendment, and otherwise that same slot becomes the outcome.

| Case | What happens | Why |
|---|---|---|
| The step is withdrawn | The actor's next record names the one before it | No path may pass through it |
| It is confirmed | The actor's clock moves up to the outcome's | Otherwise a node whose clock is behind could follow the step in a slice before its outcome's |
| The rules change meanwhile | The sender has kept the record's role and id, and the amendment names no plan | The sender knows only the last four plans, and a handler may hang for longer |
| The ring is full | An amendment may use the quarter that is kept for named events. If it still finds no room, that is a loss, and the actor's next record has an unknown past | The application never waits |
| The agent's process restarts | The new one does not know the record, and ships the amendment as a blank | It is another node, and cannot name the old one's records |
| The JVM exits | The sender writes the missing outcomes in the last batch. A handler that has stashed has said so in an amendment | A handler that calls `System.exit` was decided before, and a clean exit has no gap |
| The JVM is killed | No outcome | The handler may have been about to stash. It was taken as handled before |

The agent and the recorder lost 1,715 lines and gained 545. The thread that paused the JVM to look at stacks is gone, and so is a lock on the handler's side, and the count by which the sender told a paused JVM from a slow handler.

## The price

- A violation that rests on a handler which hangs before any send, and could stash, is a suspect until the handler goes on. That includes every typed actor, since it can make a stash in the step that fills it. In core-2, 6 verdicts of 6 are now unchecked.
- The same holds for a verdict on the kind of an actor whose set-up hangs. The forecast decided it before, and could be wrong. An entity is exempt, since its type is its kind.
- A chain with a continuation that ran during such a step [waits for the step's number](../bugs/actors/hooks-6l-a-continuations-step.md).

## Options that lost

| Option | Why not |
|---|---|
| Ship the step as sure, and retract it | The absence of a retraction proves nothing, so no report would be safe |
| Write the outcome in a table beside the ring, where it cannot be lost | A record's id is its slot's number, so the sender can add no record but at the very end |
| Withdraw the step at the stash itself | The handler may still send, and then it was a step, at its first time |
| Have the exiting thread write the missing outcomes | It needs a list of all threads' steps, and races with each handler. The sender already sees them all, in order |
| Wait 1 or 2 ms | Each undecided record goes to every partition, and any collection would make many. 100 ms is one slice. No other value was measured |
| Trust the forecast of a hung set-up when it names one class | `try { connect(); inner } catch { Behaviors.stopped }` names one, and the wrong one. That is the guessing again |
| Wait 100 ms for every record | An outcome cannot change an id or a persistent identity, since those choose the key's owner. A named start that may turn out persistent, and an id that may have to be hashed, were decided for up to 2 s. They keep that wait |
| Hold the steps that no rule names too, and delete `Debt` | Every command that a persistent actor stashes during a write would leave a blank record |

## Full stashes (public-4)

The hook on a classic `stash` acted only if the call returned. When persistence's own stash was full, the step stayed owed, and the failure or the reply recorded it.
Such a command is now no step, and causes that failure or reply. If a handler's own `stash` throws, the handler has had the message, so that is a step.

The random programs now overflow eight kinds of stash. Without the fixes, 44 programs of 300 failed, for three kinds:
the throw that public-4 showed, `ReplyToStrategy`, and a supervisor's stash behind `transformMessages`, whose dropped message was not known as the one in hand.

## Tests

`HoldTest` has each row of the table above but the kill, and races a handler with the sender for 20,000 steps. `SlowHandlersIT` blocks 13 real handlers and a set-up.
Every test that reads the real agent's records fails if one names a step that is not confirmed.
`lab/finds/run hooks-6 wary-5 public-4`: hooks-6i is a slow set-up, and hooks-6j has handlers of 15 s, whose 20 violations are all reported afterwards.

A wrong guess: the random programs' slow handlers first took 160 ms, and 300 programs had 12 tentative steps and none withdrawn. An idle sender looks at the ring about once a slice,
so a step can be 200 ms old when it is taken, and handlers that did not stash used up the slow turns. With 250 ms and a turn for each sort, 4,000 programs had 549 tentative steps, 79 of them withdrawn.

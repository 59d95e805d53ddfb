# hooks-6b, seen-3 and seen-7: a message that was stashed late counted as received

[Tentative steps](../../decisions/tentative-steps.md) have since replaced the design below.

**Found by** the examination of [the holds](connectors-6-records-that-were-owed.md) (hooks-6b), and by the examination of what the agent sees (seen-3, seen-7).

| Id | How it showed |
|---|---|
| hooks-6b, hooks-6c | A handler waited for over 2 s and then stashed. It gave a gap, and 40 false reports in 40 verdicts |
| seen-3 | On a node with 100,000 other messages a second, 0.3 s was enough: 10 false reports of 10 |
| seen-7 | So was a handler that lost its core during a burst |

**Cause.** When a hold ended, the sender took the step as it stood. The loss came only with the stash, when the receive had been judged.

From outside, a handler that hangs and one that will stash look alike. The first must be reported within 10 s, and the second never. Only their code tells them apart.

## Fix

- The held step of an actor with a stash is *in doubt* from its start. The sender waits 3.5 s for such a step, or until three fifths of the ring lie behind it. It then ships no step, and a loss in the same batch.
- If the handler stashes after that, its message is received once, when it is unstashed. If it does not, its step is recorded late with its true cause, and fits no pattern.
- `SlowHandlers` looks at the stack of a handler that has used half of its hold. `RestOfHandler` follows the bytecode from there. If no `stash` can come before a send, the doubt is lifted, and the step is shipped as before.
- The same look raises a doubt for a typed actor that has no stash yet, and for a handler that has stashed and could still send. That one had been recorded as a receive at the time of its send.
- A function that is kept for later messages is not followed, or every slow handler that turns to a stashing behavior would give a gap.
- A call by reflection counts as a stash (hooks-6e). A library may call any function that the actor's class has stored or given away.
- An actor's class that has once stashed a class of message unforeseen stays in doubt for it.

## Tests

`SlowHandlersIT` has 26 handlers, and `HoldTest` the flags. `lab/finds/run hooks-6 seen-3 seen-7`. hooks-6c has 40 false reports without the fix, and none with it.

## What the fix's examination found

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| wary-1 | Any lambda after the slow call gave a gap | The reading threw, and left the step in doubt without a word. Tests that wanted a doubt passed by that | It no longer throws. A failure is printed, which fails those tests |
| wary-3 | 12 false reports of 12: a stash after a slow guard, in `onTransition`, or by an effect kept in a field | The framework calls that code, and the handler does not | A guard, a partial function's fall-back, a `goto` and a kept effect each count |
| wary-2 | Gaps for `recover`, `collect`, a function value, and an interceptor with no stash | Any function could be the actor's `receive` | Only a partial function can. Handing on counts only for an actor with a stash |
| wary-6 | A gap for a persistent behavior that waits in a library | Its command handler passed for a callback | A function that returns the framework's type is none |

`lab/finds/run wary-1 wary-2 wary-3 wary-6`. The reading is a list of known ways, and proves nothing: each way that it lacks is a late stash that counts as received.

## Cost

- A handler that could stash delays its node's verdicts by up to 3.5 s, where it was 2 s. If it takes longer it gives a gap, also if it then does not stash.
- In a burst, a step that nothing has looked at yet holds up to three fifths of the ring, where it was one fifth.
- A handler whose step has been looked at takes a lock that only the looking thread shares, for one compare-and-set.
- One more thread, which wakes 20 to 50 times a second. A look at a stack pauses a JVM of version 17, so there are about 400 in 10 s at most. After that a handler gets the answer of the last one of its kind. None of this was timed.

## What is left

| Id | What | Why |
|---|---|---|
| hooks-6d | The gap | No wait within the 10 seconds covers every handler. The monitors would have to leave a record unjudged until its node says more |
| wary-5 | In a burst, a handler that never stashes can give a gap | Probably three fifths of the ring fill before the look ends. To take the step unexamined would bring seen-7's false reports back. Reading each handler's code ahead of time was not tried |
| hooks-6h | A stash by a way that the code does not show is still received too early, the first time | See [hooks-6f](hooks-6f-a-library-stashes.md) |

## Designs that lost

- Judge by the actor's class. `case Work => slow(); case _ => stash()` is the commonest use of a stash, and would give gaps.
- Raise the doubt only at a look. Built first. On a busy node a hold can end within 65 ms, which is before the look.
- Hold until the handler decides, and let late checking catch up. One hung handler would make its whole node silent.

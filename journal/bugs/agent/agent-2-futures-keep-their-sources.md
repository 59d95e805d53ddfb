# Complete futures kept their sources (agent-2, agent-9, agent-11a)

Found by the examination of the agent. The three finds have one cause.

| Id | How it showed |
|---|---|
| agent-2 | `load().exceptionallyCompose(e -> last)` and `pending = allOf(pending, write)` ran the application out of memory |
| agent-9 | `anyOf` and `runAfterEitherAsync` were linked to the future that lost: false reports and silent misses |
| agent-11a | Each callback on a complete `allOf` of 20,000 parts took about 3 ms |

## Cause

The JDK completes a dependent future in private code, and the agent noted nothing then. It gave the future a `Stage` that named
its sources and callback, and whoever read the future searched those afterwards. So the sources had to stay alive, the search
was repeated, and the winner of a race had to be guessed from a value.

## Fix

The agent now hooks `tryFire`, the one place where the JDK fires a dependent. A future names its sources only from that method's entry
to its exit, and then holds the list of sends that it came from (`Stages`). The source that fires an `anyOf` is its winner. A list of more than 32
sends is received once by a strand, whose one send stands for them (`Folds`). That strand belongs to the actor that made the future, so that
`through` still passes it. A future such as `allOf`, whose value is not the reply that it waited for, lets go of that reply at its first receive (`Reply`).

Where two threads complete one future at once, the second now spins for up to some tens of microseconds to let the first go ahead. The past is
unknown only if that is not enough.

## Tests

`HeapIT` runs 14 programs with and without the agent, and compares the heap that each leaves. Eight failed before, by 10 to 33 MB. In `OrderIT`, `anyOf`,
`anyOfInAllOf`, `eitherOnExecutor` and `gate` failed before. `gate` counts records and not time: 504 before, and at most 10 now.

A stress test that is not in the build raced two completions against the set-up of ten compositions, 8,000 times on crowded cores. The first fix left 55 `anyOf`s unknown, whose sources
both completed during the call. It also put 40 `applyToEither`s after both sources, where one had fired the callback and the JDK then gave it the other's value. Now a source with another value is ruled out, and the source whose
value is given wins (`eitherOvertaken`). The next run had no wrong or unknown order.

## Cost

A callback that waits allocates one more small object and takes up to three more compare-and-sets. This was not timed. The agent opens `java.util.concurrent`
to itself, to read a future's result without calling a method that a subclass may override. No format changed.

An `allOf` of asks still holds their replies until its first callback or read, because that is their `receives` event. A second callback on it no longer receives them again.

## Designs that lost

- Keep the `Stage`, and drop it at completion. A pending future would still hold its sources, which the JDK's never does: the program `abandoned` shows that leak.
- Hold the replies weakly. Whether a `receives` event exists would then depend on the collector.
- Note the sources at `tryFire` only if all are complete. The other source can complete between the hook and the JDK's own look, and this thread then completes the future unseen.

## What the fix missed or broke

| Found by | How it showed | Cause and fix | Scene of `OrderIT` |
|---|---|---|---|
| `agent/matrix` | On Akka, `context.ask` and Java's pipe sometimes doubled their reply | Opening `java.util.concurrent` let the search for a function's author into a converter's pending callbacks, where it found the application's. It now stops at a future | `LocalLinksIT`, on Akka only |
| The examination of these fixes, hooks-3 | The read of a complete `minimalCompletionStage` was no cause | A copy that is born complete had no maker. It has one now | `minimalStage` |
| hooks-4 | `obtrudeValue` lost its caller's past | It had no hook | `obtrude` |
| hooks-5 | `acceptEitherAsync` followed the wrong source if the value given was null | Null was taken for no value | `eitherOvertakenByNull` |

# `flatMap` onto a shared future linked unrelated requests (agent-1, agent-11b)

Found by the examination of the agent. With `check(request).flatMap(_ => cache.get(key))`, everybody who waited for the cached future was put after every
other request's callback. That gave false links, false reports and silent misses (agent-1). With 50,000 waiters, each later callback took 1 to 2 ms (agent-11b).

## Cause

Scala links the future that a `flatMap` callback returns to the result, so that an endless loop needs no memory. The agent copied that link, and kept one
completion for both. But only the result comes after the callback. The links also formed a chain that was never shortened.

## Fix

`Merge` points the other way: a result has an edge, labelled with its callback's end, to the future that it waits for. A shared future has no edge to anybody.

That direction is the one which Scala avoids, since the first future of a loop would keep an edge for every round. So the pending future at the tip remembers
a few of those behind it, and shortens their ways as a binary counter carries. Any future of the loop that is still held has a logarithmic number of
edges, and its own exact past. Long labels are folded into one send, as in [agent-2](../agent/agent-2-futures-keep-their-sources.md).

## Tests

`OrderIT`'s `sharedFuture` and `heldInLoop` failed before. `HeapIT`'s `scalaLoop` and `scalaQueue` guard the new direction over 200,000 rounds; they passed before too.
Only its script shows the time of agent-11b.

## Cost

Up to five small objects for each `flatMap`. This was not timed. A callback that returns a complete future no longer receives that future's reply: the next callback does,
as it always did when the future was pending. No format changed.

## Designs that lost

- Shorten only the first future's way. A held future in the middle then keeps every later round, as in `running = loop()` inside another `flatMap`.
- Let each callback stand for the one that set it up. That holds in most loops, and is still used, but not if a callback sends or waits after it has set up the next.

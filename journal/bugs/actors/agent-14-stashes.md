# Stashes that are read in place, or made late (agent-14, agent-15)

Found by the examination of the agent. Both gave false reports.

## agent-14: `foreach` handed messages on with no past

An actor that flushed its stash with `foreach` and `clear` was never after the messages in it, since only unstashing had a hook.

Every look into a typed stash now puts the actor after the message seen. Inside `foreach`, that message also causes what the function sends, beside the step's own message, and
causes nothing afterwards (`StashReads`). It is no receive: `foreach` is also used for logging before `unstashAll`, which would then receive each message twice. A look is recorded only
when its step is, or `if (!stash.contains(m)) stash.stash(m)` would count as a step that sends. `stashForeach` and `stashHead` in `OrderIT` show it.

Treating `foreach` as unstashing was rejected. The flush's own message would no longer have caused the sends, which was rightly held before.

## agent-15: a stash that is made on demand doubled its first message

A step is recorded as it begins unless its actor has a stash. With `withStash` inside the handler it was too late to hold the record back, and the stashing passed for a send.

A typed actor whose class file names `withStash` now holds its steps back from the start (`Stashers`, `lateStash`). If another class makes the stash, the early step stands, and unstashing goes on
with it, so the message is still sent once and received once (`lateStashElsewhere`). **That case is not exact:** the receive is recorded when the message is stashed, and the contract
puts it where it is handled. Holding back every typed step would be exact, but a handler that blocks would then show no receive until it ends.

## Cost

Each class of typed behavior is read once from its jar. A stashed message has one more field. No format changed.

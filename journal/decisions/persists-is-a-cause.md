# A `persists` causes what its own callback does

**The problem.** `when Trip persists Moved must cause Hotel receives Release` reported every correct flow whose send is in `thenRun`: 12 of 12 in one case, and 8 of 8 in another (persists-causes-no-compensation, persists-causes-no-reply).
That followed the contract, in which the command caused both the write and the send, and neither caused the other. It is the natural way to write the rule. By way of a journal's query the same rule held.

| Option | Verdict |
|---|---|
| Have `rules check` refuse or warn | It cannot know where the send is, and the rule says what its author means |
| Make the event a cause of its callback | Chosen |

**How.** The event's record becomes the head of the callback, before the confirmation's mark is written, since a send with no record names whatever came last.
A typed actor runs its callback only after the last confirmation, and perhaps after a snapshot, so the place that it comes back to moves on too. In the engine, a `persists` is the one send that causes what follows it.
An event that no rule names still has no record, and costs nothing.

**Several events in one write.** A typed `persist(a, b)` has one callback. Chaining them, so that `a` causes `b`, needs no further record, but then `must not cause` reports an accident of their order. So each is joined to the callback, at one more record each.
A classic `persistAll` has a callback for each event, and `defer` has no event.

**The verifier** counts a `persists` among the causes of the later sends of its step or callback. A chain must show it where it fits the clause's target. Elsewhere it may have no record.

**Tests.** Both finds, persists-causes-no-publication for a write of three events, `WritesIT`, the rule tests in `edges.tests`, and the property test, whose random runs had such events already.

# envelope-opaque, envelope-proxy: what a buffered envelope holds cannot always be known

These are the rest of [envelope-made](envelope-made.md) and [idiom-2](idiom-2-ordinary-extractors.md). They touch only a rule that names the send of what an extractor takes out of the application's own envelope.
Such a rule can never be decided. The fault is that its gap comes only when the envelope is unwrapped, so a verdict can be wrong while sharding buffers it.

**Fixed: function values.** The walk through an extractor's code now follows a Scala lambda, by the static method and the captured values that its serialized form names. It runs none of that code.

**What no monitor can tell.** Take a region that buffers one message for 20 s, since its coordinator is away. Meanwhile a `Release` has no `Ack` before it.

| Run | The extractor, when it runs at last | The verdict that is due within 10 s |
|---|---|---|
| One | Leaves the message whole | A report |
| Two | Decodes an `Ack` from its bytes | No report, since the `Ack` was sent |

Where the extractor is a decoder, uses reflection, or is on another node than the buffering proxy, nothing that exists by then tells the two apart, short of running the application's code once more. The extractor may count, log or use up a buffer, so the agent does not.

| Option | Why not |
|---|---|
| A gap for every rule on a send, whenever the walk fails | It is sound, and it was tried in 0.7.0's making. The gap lasts for each rule's window and comes with each cold shard, so correct programs with ordinary extractors lost all their reports (idiom-2) |
| Hold the node's records back while the message is buffered, and give that gap only after 2 s | The shard may be on another node. Its word comes in a later slice than the verdicts that it would have to stop |
| Let verdicts of all keys wait for a tentative stand-in, as one key's do for a slow handler | It would leave only buffers of over 6.7 s to that wide gap, but not a proxy's case. It needs a wait for all of a rule's keys, which the engine does not have. Not built |

**Narrowed: only the first.** Once one such envelope has been unwrapped, the clause keeps its doubt for good, since the next may be in a buffer at any time. It costs the verdicts by absence of a rule that could never be trusted, until that clause is edited. `UnrecordedTest.aSendThatAnEnvelopeHasOnceHiddenMayBeHiddenAtAnyLaterTime` shows it.

So the product assumes that a rule names the envelope, or the receive, as the gap's reason advises.

**Tests.** `SideDoorsIT.soIsThatOfOneThatAFunctionValueWillMake`, which was expected to fail, and `Extractions`. idiom-2 and relay-4 still pass.

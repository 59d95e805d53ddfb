# envelope-made: a buffered envelope hid a send, unless its class had been unwrapped before

**Found by** the review of [the fix for buffered envelopes](an-envelope-that-sharding-holds-back.md), and widened by [relay-4](relay-4-buffered-command.md).

**How it showed.** A proxy held back a `Recipe`, from which its extractor makes a `Dish`. A rule on sends of `Dish` got no gap meanwhile.

**Cause.** The agent guessed the content from the envelope's fields, and from whether it had seen that class unwrapped.

**Fix.** It follows the extractor's bytecode for the very message, and runs none of it (`trace.sharding`). Type tests and fields are decided by the real objects, and any other branch is followed both ways.
Only where a call cannot be followed do the two guesses still count. That rest is open, as envelope-opaque: see [idiom-2](idiom-2-ordinary-extractors.md).

| Other option, not built | Why not |
|---|---|
| Run the extractor once more | It is the application's code, and may count, log or use up a buffer |
| A gap for every rule on a send, until the class has been seen left whole | That is relay-4 again at each start, and for ever on a node with only a proxy |
| The same, but only after a second in the buffer | The false report can be out by then |

**What failed.** The first walk took a Scala `object` for any subclass of its class, since nested ones are not final. `->` and `case Tick` then gave "anything". It now reads the constants of classes that are initialized.

**Cost.** The region's thread reads a few class files once. An envelope costs a walk each time that it is buffered; a class that stays whole costs one in all. It was not timed.
The agent's jar gains `asm-analysis`.

**What no fix can close (envelope-proxy).** A proxy may be given an extractor that leaves whole what the region's unwraps. Take two runs in which the proxy buffers the same message, and no region has started yet.
In one, the later region leaves it whole, and relay-4 demands the report within 10 s. In the other it unwraps it. Nothing that exists by then tells them apart.

**Tests.** `SideDoorsIT.soIsThatOfAMessageThatTheExtractorWillMake`, which was expected to fail. Its application also checks eight messages against Scala's own patterns (`Extractions`), and a typed extractor.

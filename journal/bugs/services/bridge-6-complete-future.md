# `Source.future` lost its cause if the future was complete (bridge-6)

**Found by** the test of the connectors. `caused by` was reported in 20 flows of 20, and held when the same future was slower.

**Cause.** Pekko 1.7 gives `Source.single` for a complete future. Its element counted as caused only by whoever ran the stream.

**Fix.** That source keeps the completion, and adds it to the causes in hand when its element is taken. One hook on that getter also covers `flatMapConcat`, which runs no substream for it.
Putting the future's own source in its place was shorter, but would change the application's graph.

**Cost.** One field and one thread-local read for each `Source.single`. It was not measured.

**Test.** `OrderIT`: `element-completeFuture`.

# outside-6: what came out of a `flatMapConcat` with a parallelism lost its causes

**Found by** the test of other libraries. Up to 30 of 30 `caused by` triggers were unchecked.

**Cause.** The stage runs no substream for a list, a future or one element. It peeks at its buffer, pushes, and only then dequeues, which is where the agent took the causes.

**Fix.** This stage takes the first entry's causes when it peeks. A pending future's completion is added only when its result is taken, since it may come after the peek.

**The same mistake elsewhere.** It runs no substream for `fromIterator` and `fromJavaStream` either, so they did not count as sources from outside, and a report could lack its assumption.
They now do, and their elements' causes are unknown.

**Cost.** A check at each `peek` of a stream's buffer. It was not measured.

**Tests.** Six of `OrderIT`'s `element-wide*`, and `CallsIT`'s two `source-wide*`, failed without the fix.

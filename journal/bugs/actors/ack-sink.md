# ack-sink: causes ended at `Sink.actorRefWithBackpressure`

**Found by** a tester.

**How it showed.** All 48 verdicts on causes through this sink were unchecked, in a healthy run.

**Cause.** It keeps its elements in a deque of the JDK's, and tells of the end only at a later answer.

**Fix.** Its calls of that deque are hooked, and so is its end.

**Tests.** `StreamResultsIT`, and `lab/finds/run ack-sink`.

**Cost.** As for any other buffer.

# A fiber of cats-effect that went to sleep woke a stranger (sleeper-fires-a-strangers-timer)

**Found by** `LibrariesIT.strangersStayStrangers`, in one or two of its 59 routes a run.

**How it showed.** A fiber that woke from `IO.sleep` was caused by an unrelated fiber.

**Cause.** When cats-effect 3.6 puts a timer into a worker's heap, it takes out one that is due, and fires it inside the new sleeper's run. Whoever wakes a fiber is its cause.
We first suspected the worker's own strand, and the reads of a fiber's outcome.

**Fix.** `sleepInternal` runs in a frame with no past.

**Tests.** That test, which failed in each of three runs before the fix.

**Cost.** One frame for each sleep.

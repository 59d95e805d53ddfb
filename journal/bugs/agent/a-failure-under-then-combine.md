# One failure under `thenCombine` filled the heap (jvm-1)

**Found by** the test of the agent in the JVM.

**How it showed.** A graph of 62 futures ran a 256 MB heap out of memory. A chain of 30,000 took 136 s in place of 0.7.

**Cause.** After a failure the JDK passes the callback by, and its future took the lists of sends of both sources. Nothing shortened that list, so it was copied at each link of a chain, and doubled at each stage of a graph.

**Fix.** Such a future folds its list beyond 32 sends, as an `allOf` does, whether the failure came before or after the callback was set up. The fold is made for the actor that set it up, which thus receives the replies in it.
Cutting the list would lose order, and folding with no owner would have nobody receive them.

**Test.** The two `combinedFailure` programs of `HeapIT`.

**Cost.** One small object each time that a callback on two futures is fired.

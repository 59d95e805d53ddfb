# An interruption left out a finalizer's parallel part (finalizers-parallel-part-is-left-out)

**Found by** a tester of [the fix for running fibers](running-fiber-hides-a-forgotten-join.md), which had caused it. Ten of ten correct flows were reported.

**Cause.** A part of `zipPar` or `foreachPar` that can be interrupted counted as a wait that could have been cut short, even in a finalizer.

**Fix.** Once a fiber of ZIO's has been interrupted, the parts that it takes are sure waits.

**Test.** The find.

# K13: a gap came late when a skip met a silent node

**Found by** the property test, seeds 2001800835, 973116958 and 1201598498. Their gaps were 55 ms to 2.4 s late.

**Cause.** A pass that put time aside flagged its open matches only with its next slice. If that slice waited for a lost batch of a node which then fell silent, the gap
came after the 10 s. On a cluster the leader's gap covers this, and the test has a stand-in for that only on a slow network.

**Fix.** `Pass.flagSkipped` looks at every open match as if the frontier stood at the skip's end. It flags those whose deadline lies in the skipped time, and those
that an event or a step in it may have settled. It runs once the next slice has kept the pass waiting for a second, or the partition is 8.5 s behind.

**Tries that failed.** An [earlier entry](../../decisions/needless-gaps.md) expected an ordinary sweep at the skip to do. It looks only up to the frontier, which a skip does not move.
The 8.5 s alone mended two seeds. In the third the engine's turns are far apart, and none fell in the 1.5 s that were left.

**Cost.** One more look at the keys with a trigger, for each skip whose next slice is slow. It flags nothing that the next slice would not, except a trigger that only waited out the clocks' error.

**Test.** `SkipTest.whatASkipMayHaveSettledIsFlaggedThoughTheNextSliceWaits`, seen failing in all three forms. The three seeds are in `EngineAgreesWithVerifierTest`.

**Since 0.8.0** a skip flags nothing by itself, and its partition vouches for nothing until the next slice. [The overdue gap](../../decisions/the-overdue-gap.md) covers that wait, and the property test has its stand-in there too.

# The verifier called a true link false (soak-1)

**Found by** the property test, at seed 32000013248.

**How it showed.** An entity had two incarnations in one JVM, and neither stopped. That JVM ended, and a third began on another node. A report linked the first to the third, and the verifier called that link false.

**Cause.** The link is true: the first incarnation had ended with its JVM, in the same cluster, before the third began. The verifier orders such a pair too, but to save edges it skips an incarnation that already leads to a later one.
It took that from the time of the incarnation's last event. One that never stops lives as long as its node, so the first did not lead to the second, and was left with no order against the third.

**Fix.** The shortcut in `Lives` goes by the end of the life, as the order itself does. The engine is unchanged. The verifier gains only orders that it already gave where there was no twin.

**Tests.** `LivesTest`, whose case with a twin failed before, and which shows that there is still no order if the JVM runs on. `EngineAgreesWithVerifierTest` has the seed.

**Cost.** None.

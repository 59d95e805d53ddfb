# admitted-20: `gate` passed a `never` rule whose class had been renamed

**Found by** the test of the stated limits, admitted-20.

**How it showed.** With `never Till sends Dispatch` and the class now called `Ship`, the gate passed five forbidden messages without a word, with `--strict` too.

**Cause.** A forbidden message is rightly never seen, so `CatalogCheck` doubted its name only if it resembled a known one.

**Fix.** Each agent tells which of the plan's names have a class in its JVM. The gate doubts a forbidden name that none has told of. The news travels as a sighting with no event, which the catalog does not show.

**Considered and dropped.** The first version counted every class, and the script still failed: Pekko has an internal `Dispatch`. So the framework's classes count only for a qualified name. It failed again, since the agent and the demo, whose jars the script has on its class path, have a `Dispatch` too. Causeline's own classes never count. Telling of absent classes: one service rightly lacks another's messages, and an agent that says nothing would have passed for one that has them all.

**Cost.** One stored entry for each name in the rules.

**Test.** `CatalogCheckTest.aForbiddenNameThatNoClassHasIsDoubtedAfterARun`, and `lab/finds/run admitted-20`.

# A chain called a Kafka write lost that was 9 ms old (seed-7160200001662)

**Found by** the property test.

**Cause.** A position was used twice, so another read of the same key had looked for its write over the whole run. Such a question goes to the archives alone, and they could not answer.
Its empty answer was kept, and then also served the question about the last second, whose time it spans.

**Fix.** An answer that the archives gave only in part serves no question about recent time. That holds for all look-ups by key: writes, reads, incarnations and names.

**Test.** `EngineAgreesWithVerifierTest.onChainsThatOnceLackedAWrite`.

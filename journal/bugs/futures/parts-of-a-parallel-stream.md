# The order among a parallel stream's parts was lost (jvm-3)

**Found by** the test of the agent inside real JVMs.

**How it showed.** `forEachOrdered`, the last merge of `reduce` and `onCompletion` gave 30 false reports of 30, and as many silent misses.

**Cause.** A part's end was noted only on the root, for whoever joins that. The part that ends last goes on with its parent's work, and did not follow its siblings.

**Fix.** `Parts` notes whoever lowers a completer's count. Whoever reads that count as zero waits for them all.
No method lies between that read and `onCompletion`, and a look at the count on entering `tryComplete` would race with the siblings. So `PendingCounts` rewrites the reads of the field. That also covers `firstComplete`, `propagateCompletion` and `getPendingCount`.

**Tests.** `PartScenes` in `OrderIT`.

**Cost.** A weak entry for each completer whose parts have a past, and a wait record for each sibling that has sent or waited. Parts that do neither leave no record.

# Nodes that died long ago overloaded an idle monitor (review-4)

**Found by** a review of the code, review-4.

**How it showed.** With 1,200 silent nodes, one monitor took a whole core, kept putting time aside, and reported 3 of 30 violations.

**Causes.** Every slice has a hole for every silent node, and `NodeLosses` searched and sorted its list for each. And past 1,024 nodes it folded the oldest into "any node", although their
losses went on. Each came back as a new loss with the next slice, which made every partition go through its open matches.

**Fix.** Nodes are found by a map, and sorted only when a question needs the order. A loss that still lasts is never folded. Extending the latest span no longer rebuilds it.

**Test.** `NodeLossesTest` shows the second cause. The first is a matter of time, so only the find's script shows it.

**Result.** One run of that script, on four crowded cores: 30 of 30 reported, at 52% of a core. The work is still proportional to the silent nodes, for each slice and partition.
Removed members now stay silent too, so `nodes gone` is what ends it.

**Cost.** A checkpoint holds an entry for each silent node, with no limit but their number. That is open, as review-4-unbounded. Folding them into one loss would bound it, but every unrelated node's verdicts would then be in doubt.

**What is left (kept-7-silent).** With 4,000 silent nodes, in one run on four crowded cores, the monitor took 115% of a core and reported none of 33 violations in time. No fix was tried. It needs a silence to be stated once, and not in every slice.

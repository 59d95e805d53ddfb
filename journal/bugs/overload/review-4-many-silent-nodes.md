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

## kept-7-silent

With 4,000 silent nodes, one monitor on four crowded cores took 115% of a core and reported none of 33 violations in time.
[Naming them as a set](../../decisions/silences-as-a-set.md) was taken for the cure, and was not: on three crowded cores it was still 108%, and none of 30.

**Cause.** A profile with 2,000 had two thirds of its samples in `Coverage.counts`. For each lacking node of each slice of a question, that went through all losses, to see whether the asker's own group had one. So a report's chain cost the square of the dead nodes.

**Fix.** That part does not depend on the lacking node, and is worked out once for a question. Slices that lack the same nodes are tested once. The open gaps are looked through only when they or the roster change.

**Result,** before that last change: 31 of 31, at 58% of a core. Sealing was then 17% of the profile, and checkpoints 16%. Only the script shows it, since it is a matter of time.

## review-4-unbounded stays

The losses, absences and debts of the oldest dead nodes could share one record each, which would pass its test. But a real member also has its ties and its cluster, which cannot be shared without making it related to every node.
So the checkpoint would still grow with each, and the test would no longer show that.

# Another set's edit keeps a silence unchecked

**Found by** a tester of 0.8.0.

**How it showed.** A node was silent for 13 s, returned, and was checked late. A rule of another set was edited meanwhile. The silence's gap gained `checkedLate` in 0 of 60 key ranges, and stories said `unchecked` for a rule that nobody had touched.

**Cause.** A silence's gap names the rules of all sets, and `checkedLate` speaks for all of a gap's rules. The edited rule's triggers were never checked.

**Fix.** The gap's marks are right to stay away, since the edited rule's triggers were never checked. But the partitions' coverage is stored for each rule, so a story now asks that, rule by rule.

A design that lost was to mark the gap, and give the edited rule a gap of its own. A program that reads the mark would then be told that none of that rule's triggers is left, which is untrue, and a gap never shrinks.

**Cost.** A story reads the coverage once, if its time has a closed gap for a delay.

**Tests.** The find of this name, and `CoverageTest.aSilenceIsCheckedForOneRuleThoughAnotherHasGone`.

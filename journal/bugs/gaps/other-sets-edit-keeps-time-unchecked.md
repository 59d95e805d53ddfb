# Another set's edit keeps a silence unchecked (open)

**Found by** a tester of 0.8.0.

**How it showed.** A node was silent for 13 s, returned, and was checked late. A rule of another set was edited meanwhile. The silence's gap gained `checkedLate` in 0 of 60 key ranges, and stories said `unchecked` for a rule that nobody had touched.

**Cause.** A silence's gap names the rules of all sets, and `checkedLate` speaks for all of a gap's rules. The edited rule's triggers were never checked.

**Fix.** None yet. One design was to mark the gap, and give the edited rule a gap of its own. But a program that reads the mark would then be told that none of that rule's triggers is left, which is untrue. A gap never shrinks, so the rule cannot be taken out of it. It needs a mark for each rule, which changes the JSON.

**Test.** The find of this name, which is marked open.

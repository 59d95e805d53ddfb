# attic-4: a wildcard does not find actors gone whose parent has ended

**Found by** the test of the operator's tools.

**How it showed.** A worker stopped with its parent. Under `through`, what followed the empty answer for `/user/parent/*` or `/user/par*/worker` was falsely reported.

**Cause.** Only the step that failed was tried as a wildcard. The rest of the path was looked up letter by letter.

**Fix.** A wildcard in the last step is tried below its own parent, wherever the look-up failed. Any other is tried on [whole paths](../../decisions/whole-paths.md). `Selection` keeps the path as it was written, so a wildcard that has passed one living actor still finds those gone below its siblings.

**Test.** `wildcardBelowGoneParent`, `wildcardAboveGoneActor` and `wildcardPastLivingParent` in `OrderIT`, and `lab/finds/run attic-4`.

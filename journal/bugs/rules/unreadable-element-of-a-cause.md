# `caused by` took an unreadable element for a non-match (judge-3)

**Found by** the test of the core's verdicts.

**How it showed.** An order had two lines of one article. One was readable and too small, and the other's article was unreadable. `must be caused by` gave 20 false reports of 20, and `must not` held 20 violations, with no gap.

**Cause.** A cell holds only the elements that matched under its key. The unreadable element raised a doubt. `Absence.knowsAllCauses` dismissed it because the cause was in the row, as if its cell had all its values.

**Fix.** The causes decide only if no element or alternative of any of them has an unknown match. Looking at the record's match as a whole would not do: one element that matches hides an unknown one, which `N distinct` needs.

**Test.** `CollectionsTest.aCauseMayMatchByAnUnreadableElementThoughAnotherDoesNot`.

**Cost.** Such a trigger is unchecked.

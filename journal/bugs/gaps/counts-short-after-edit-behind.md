# Counts were short after an edit, and did not say so

**Found by** a tester of 0.8.0.

**How it showed.** A rule was switched off and on while checking waited for a node. Its counts had 480 of 870 triggers, and no `inexact`.

**Cause.** The time that was not yet judged when a clause ended got its gap, but nothing marked the counts.

**Fix.** The code that states that gap marks them. We could not count those triggers instead: slices that are linked after the edit have no cells for the clause.

**Test.** `BooksTest`, and the find of this name.

**Cost.** Checking always trails a little, so any `off`, or edit that keeps the counts, makes them `inexact` while nodes run.

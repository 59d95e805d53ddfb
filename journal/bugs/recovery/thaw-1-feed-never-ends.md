# After 17 outages, the list of gaps never ends (thaw-1)

**Found by** the test of the fixes to clocks and stored records.

**How it showed.** A monitor stored about 500 gaps, and then had 16 more outages. `causeline gaps` printed nothing in 40 s, and a reader with no lineage got the same 310 gaps again and again, in 2 of 2 runs. With two outages, or before [feed-behind](feed-behind.md)'s fix, both got all 522.

**Cause.** `SkippedPositions` joined its oldest ranges, with the items between them. A page that ended on such an item sent a reader with no lineage back to the start. The command and the page are such readers.

**Fix.** No position that may hold an item counts as skipped.

**Test.** `lab/finds/run thaw-1`.

# Beside an agent of 0.5.0, an alternative over a collection was passed over (admin-3)

**Found by** the test of the operator's tools.

**How it showed.** With `Ack(id: s) or Ack(others[]: s)`, 10 of 20 correct releases were reported, and 10 of 20 violations had neither a report nor a gap.

**Cause.** An old agent finds no field called `others[]`, and leaves it out of the shape. `Plan.isForAnotherVersion` took that for a class that lacks the field, as in a renaming.

**Fix.** `RowBatches`, which converts the old formats, marks their shapes as reading no collection. `Shape.lacks` is false for a collection of such a shape, so the alternative stays, and is unreadable.
Never passing over a collection would have been shorter, but renaming one beside newer agents would then give gaps.

**Tests.** `RouteTest.anAlternativeIsPassedOverOnlyIfItsCollectionWouldHaveBeenRead`, and `ColumnsTest` for the mark.

**Cost.** A gap for such rules until the application has a newer agent. No format changed.

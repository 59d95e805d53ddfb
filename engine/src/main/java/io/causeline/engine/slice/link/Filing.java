package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.Cell;

/** What the cells of one type with the same uses have in common. */
final class Filing {
  final long[] uses;

  /** For each use: all ones if it carries its record's step, and otherwise 0. */
  final long[] takesStep;

  /** In the terms of {@link CellWriter}. */
  final long needs;

  final long head;
  final int fields;

  Filing(RecordType type, long[] uses, long[] takesStep, long needs) {
    this.uses = uses;
    this.takesStep = takesStep;
    this.needs = needs;
    head =
        Cell.head(
            type.number, uses.length, 0, 0, Cell.NEW | (type.isUndecided() ? Cell.UNDECIDED : 0));
    fields = type.fields().size();
  }
}

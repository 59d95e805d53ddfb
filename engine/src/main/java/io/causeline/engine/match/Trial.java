package io.causeline.engine.match;

import io.causeline.engine.loss.Doubt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One trigger with one set of values, and the window in which one clause looks for events. */
final class Trial {
  /** In place of bindings, for a clause that needs none. */
  static final Object[] NO_VALUES = new Object[0];

  final Check check;
  final int cell;
  final long record;
  final long clock;

  /** The records of the earlier events of a {@code when} sequence. */
  final List<Long> earlier;

  /** Events outside these times surely do not count. */
  long from;

  long to;
  long skew;
  int closingCell = KeyView.NO_CELL;
  Doubt closingDoubt = Doubt.NONE;

  /** The actor whose steps are counted. */
  long address;

  /** Whether a loss may have kept some of those steps from being counted. */
  boolean interrupted;

  /** Whether older events have been paired with this trigger already. */
  boolean onlyFresh;

  /** Events up to this time were found not to count, while their records were still there. */
  long unmatchedThrough;

  private final @Nullable Object[] bindings;

  Trial(
      Check check,
      int cell,
      long record,
      long clock,
      @Nullable Object[] bindings,
      List<Long> earlier) {
    this.check = check;
    this.cell = cell;
    this.record = record;
    this.clock = clock;
    this.bindings = bindings;
    this.earlier = earlier;
  }

  @Nullable Object[] bindings() {
    return bindings;
  }

  Trial with(@Nullable Object[] values) {
    return new Trial(check, cell, record, clock, values, earlier);
  }
}

package io.causeline.engine.judge;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.rules.Relation;
import org.jspecify.annotations.Nullable;

/**
 * A place and a time in which a verdict needs there to be no event that went unseen.
 *
 * @param slot null for the steps of the actor that the clause names
 * @param earlier the cell that such an event would follow, or {@link Row#NO_CELL}
 * @param later the cell that it would precede, or {@link Row#NO_CELL}
 * @param relation how it would be related to those cells
 * @param from like {@code to}, not widened by the clocks' error
 * @param proves whether a walk may show that nothing is hidden. A walk throws while it waits
 */
record Sought(
    Trial trial,
    @Nullable Slot slot,
    int earlier,
    int later,
    Relation relation,
    long from,
    long to,
    boolean proves) {
  Check check() {
    return trial.check;
  }

  /** The relation to the later cell, or else to the earlier. */
  Relation relation(boolean backward) {
    return relation.backward() == backward
        ? relation
        : backward ? Relation.PRECEDED_BY : Relation.FOLLOWED_BY;
  }

  boolean isOfSteps() {
    return slot == null;
  }
}

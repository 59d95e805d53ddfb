package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Check;

/** Tells whether a violation is one only because its key's history rules out the time of a loss. */
final class DiscountedLosses {
  private DiscountedLosses() {}

  /** The time before the clause was installed is no loss. */
  static boolean any(Key key, Trial trial) {
    Check check = trial.check;
    long began = key.earliest(check, check.target, trial.skew);
    if (check.clause.negated() || !check.relation.backward() || began <= trial.from) {
      return false;
    }
    Doubt unseen = key.unseen(check, trial.cell, check.target, trial.from, began);
    return (unseen != null && unseen != Doubt.BEFORE_RULE)
        || key.coverage.mayShareJournalSince(key.node(trial.cell), trial.from)
        || (key.coverage.anyNodeLostEvents(check.target, trial.from, began)
            && key.coverage.crossings().wasAnyWritten(0, Long.MAX_VALUE));
  }
}

package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Slot;
import io.causeline.rules.Relation;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * {@link Blindspot#MISSING_RECORDS}. These could lie on any side, so only their time counts. A
 * count of steps knows of them by itself.
 */
final class MissingRecords implements Hider {
  @Override
  public @Nullable Doubt before(Key key, Sought sought, Proofs proofs) {
    Doubt unseen = anywhere(key, sought);
    return unseen != null && sought.relation() == Relation.CAUSED_BY && proofs.knowsCauses(sought)
        ? null
        : unseen;
  }

  @Override
  public @Nullable Doubt after(Key key, Sought sought, Proofs proofs) {
    return anywhere(key, sought);
  }

  @Override
  public @Nullable Doubt afterSoFar(Key key, Sought sought, Proofs proofs) {
    return anywhere(key, sought);
  }

  @Override
  public @Nullable Doubt between(Key key, Sought sought, Proofs proofs, BooleanSupplier leaves) {
    return anywhere(key, sought);
  }

  @Override
  public @Nullable Doubt anywhere(Key key, Sought sought) {
    Slot slot = sought.slot();
    return slot == null
        ? null
        : key.unseen(sought.check(), sought.trial().cell, slot, sought.from(), sought.to());
  }
}

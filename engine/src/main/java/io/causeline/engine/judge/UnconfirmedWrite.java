package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Persisted;
import io.causeline.engine.plan.Slot;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * {@link Blindspot#UNCONFIRMED_WRITE}. Such a {@code persists} is recorded when it is confirmed, so
 * only a verdict that cannot wait for that is in doubt.
 */
final class UnconfirmedWrite implements Hider {
  @Override
  public @Nullable Doubt before(Key key, Sought sought, Proofs proofs) {
    Slot slot = sought.slot();
    return slot == null || !sought.proves()
        ? null
        : key.unconfirmed(
            sought.check(), slot, sought.from() - sought.trial().skew, sought.later());
  }

  @Override
  public @Nullable Doubt after(Key key, Sought sought, Proofs proofs) {
    Trial trial = sought.trial();
    Slot slot = sought.slot();
    if (key.readEarlyBy(trial.check, trial.clock) > Timing.WRITE_AWAITED) {
      // The events that followed so early a read were not kept.
      return Doubt.CROSSING;
    }
    return sought.proves() && trial.check.namesPersists && slot != null && slot.namesPersists()
        ? Persisted.givenUpAfter(
            key.graph(), trial.record, Math.min(sought.from(), trial.clock), sought.to())
        : null;
  }

  @Override
  public @Nullable Doubt afterSoFar(Key key, Sought sought, Proofs proofs) {
    return null;
  }

  @Override
  public @Nullable Doubt anywhere(Key key, Sought sought) {
    return null;
  }

  @Override
  public @Nullable Doubt between(Key key, Sought sought, Proofs proofs, BooleanSupplier leaves) {
    return before(key, sought, proofs);
  }
}

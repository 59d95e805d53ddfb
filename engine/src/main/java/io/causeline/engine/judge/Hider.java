package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Blindspot} can hide. Each method gives the doubt, or null if it hides nothing.
 */
interface Hider {
  /** In the past of {@link Sought#later}. */
  @Nullable Doubt before(Key key, Sought sought, Proofs proofs);

  /** In the future of {@link Sought#earlier}, in a window that has closed. */
  @Nullable Doubt after(Key key, Sought sought, Proofs proofs);

  /** The same in a window that is open, and too long for its gap to wait until it closes. */
  @Nullable Doubt afterSoFar(Key key, Sought sought, Proofs proofs);

  /** In any order with the trigger: a race, or the end of a history. */
  @Nullable Doubt anywhere(Key key, Sought sought);

  /**
   * After the one event and before the other.
   *
   * @param leaves whether an order can leave the monitored nodes after the earlier, by any way
   */
  @Nullable Doubt between(Key key, Sought sought, Proofs proofs, BooleanSupplier leaves);
}

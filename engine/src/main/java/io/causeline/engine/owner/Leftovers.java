package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;

/**
 * Each version of the rules leaves types, slots and checks in a key owner, since rows name them by
 * their numbers. A checkpoint has only those in use, so a restore is rid of the rest.
 */
final class Leftovers {
  private static final int EDITS_MIN = 50;

  /** After so many it no longer waits for a calm moment. */
  private static final int EDITS_OVERDUE = 1_000;

  /** A restore takes time for each key, so it waits until there is a tenth of their heap to win. */
  private static final int KEYS_PER_LEFTOVER = 250;

  private int edits;
  private long editedAt;

  void rulesChanged(long now) {
    edits++;
    editedAt = now;
  }

  /** {@code held} counts its types and slots. */
  boolean areWorthARenewal(long now, int held, long keys, boolean checksLate) {
    boolean calm = !checksLate && now - editedAt > 2 * Timing.PROMISE;
    return edits >= (calm ? EDITS_MIN : EDITS_OVERDUE) && held > keys / KEYS_PER_LEFTOVER;
  }
}

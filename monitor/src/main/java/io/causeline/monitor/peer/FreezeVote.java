package io.causeline.monitor.peer;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds out that this machine was frozen with its clock. A monotonic clock can stand still but does
 * not leap, so if peers that agreed with it are suddenly ahead, they are right. Times are
 * microseconds of that clock, and an offset is what cluster time adds to it.
 */
final class FreezeVote {
  /** A slew moves a clock by less than this between two heartbeats. */
  static final long FREEZE_MICROS_MIN = 30_000;

  /** A few rounds of heartbeats, after which a monitor that was frozen has caught up. */
  static final long CATCH_UP_MICROS = 1_000_000;

  /** Meanwhile it may still be behind by the time between two heartbeats of an idle cluster. */
  static final long DOUBT_MICROS = 300_000;

  private static final long LATELY_MICROS = 2_000_000;

  /** So many must be ahead, unless there are fewer. More than that may have shared the freeze. */
  static final int WITNESSES = 2;

  private final Map<String, Long> agreedAt = new HashMap<>();
  private final Map<String, Long> offsetsAhead = new HashMap<>();
  private long catchesUpUntil = Long.MIN_VALUE;

  /**
   * Takes the least offset that a peer's time proves, and the greatest that the own clock allows.
   * Gives the offset to catch up with, if there is one.
   */
  Optional<Long> hear(String peer, long proved, long own, long now) {
    agreedAt.values().removeIf(at -> now - at > LATELY_MICROS);
    if (proved - own > (isCatchingUp(now) ? 0 : FREEZE_MICROS_MIN)) {
      offsetsAhead.put(peer, proved);
    } else {
      agreedAt.put(peer, now);
      offsetsAhead.remove(peer);
    }
    offsetsAhead.keySet().retainAll(agreedAt.keySet());
    Optional<Long> ahead =
        offsetsAhead.values().stream()
            .filter(offset -> offset > own)
            .sorted(Comparator.reverseOrder())
            .skip(agreedAt.size() < WITNESSES ? 0 : WITNESSES - 1)
            .findFirst();
    if (ahead.isPresent() && !isCatchingUp(now)) {
      catchesUpUntil = now + CATCH_UP_MICROS;
    }
    return ahead;
  }

  boolean isCatchingUp(long now) {
    return now < catchesUpUntil;
  }
}

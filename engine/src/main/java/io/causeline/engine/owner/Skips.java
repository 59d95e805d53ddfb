package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;

/**
 * The time that a monitor has put aside, and what follows from it. A slice costs as much to link
 * for one partition as for all, and as much if it is then put aside. So all that are late skip
 * together, and none asks for slices that it will not reach before the next skip.
 */
final class Skips {
  private static final long PACE_MEASURED_OVER = 4 * Timing.RETRY;

  /** For so long after a skip, another is expected. */
  private static final long REMEMBERED_MICROS = 2 * Timing.OVERLOADED;

  private record Taken(long at, double slices) {}

  private final ArrayDeque<Taken> lately = new ArrayDeque<>();
  private long count;
  private long ownTarget;
  private long anyTarget;

  long count() {
    return count;
  }

  /** The slice from which this monitor last went on, or 0. */
  long ownTarget() {
    return ownTarget;
  }

  /** The latest slice from which any monitor went on, or 0. */
  long anyTarget() {
    return anyTarget;
  }

  void skipped(long slice) {
    count += slice > ownTarget ? 1 : 0;
    ownTarget = Math.max(ownTarget, slice);
  }

  void follow(long slice) {
    anyTarget = Math.max(anyTarget, slice);
  }

  /** Notes that this share of the partitions has taken a slice. */
  void took(double share, long present) {
    lately.add(new Taken(present, share));
    dropOld(present);
  }

  private void dropOld(long present) {
    while (!lately.isEmpty() && present - lately.element().at > PACE_MEASURED_OVER) {
      lately.remove();
    }
  }

  /** How many slices it will take before it must skip again, at its present pace. */
  int slicesWithinReach(long present, long frontier) {
    long lag = present - frontier;
    if (present - Slices.firstMicro(ownTarget) > REMEMBERED_MICROS || lag < Timing.RETRY) {
      return Integer.MAX_VALUE;
    }
    dropOld(present);
    double slices = lately.stream().mapToDouble(Taken::slices).sum() + 2;
    double pace = slices * Slices.MICROS / PACE_MEASURED_OVER;
    double timeLeft = (double) Math.max(0, Timing.OVERLOADED - lag) / (1 - pace);
    return pace >= 1 ? Integer.MAX_VALUE : (int) (1 + pace * timeLeft / Slices.MICROS);
  }
}

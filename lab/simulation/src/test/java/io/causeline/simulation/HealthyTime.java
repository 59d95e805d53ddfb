package io.causeline.simulation;

import static io.causeline.simulation.Timeline.SECOND;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The time that readers were told is checked 10 s ago, and whose triggers were all settled then.
 */
final class HealthyTime {
  private static final long PROMISE = 10 * SECOND;

  /** The longest window that looks forward, and what a gap may be widened by for the clocks. */
  private static final long REACH = 3 * SECOND;

  private final NavigableMap<Long, Long> toldAt = new TreeMap<>(Map.of(0L, 0L));

  void told(long checkedThrough, long now) {
    toldAt.put(now, checkedThrough);
  }

  long endsAt(long now) {
    return toldAt.floorEntry(now - PROMISE).getValue() - REACH;
  }

  boolean isEnteredBy(Gap gap, long now) {
    return Times.micros(gap.from()) < endsAt(now);
  }
}

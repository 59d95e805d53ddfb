package io.causeline.monitor.store;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;

/** The times in the log at which some partition has just been. Any thread may call it. */
final class ReadPositions {
  /** Whoever still needs a time says so again sooner than this. */
  private static final long KEPT_MICROS = Timing.RETRY;

  private final LongAccumulator furthest = new LongAccumulator(Math::max, 0);
  private final ConcurrentNavigableMap<Long, Long> notedAtBySlice = new ConcurrentSkipListMap<>();

  void note(long time, long now) {
    furthest.accumulate(time);
    notedAtBySlice.put(Slices.of(time), now);
  }

  void forgetOld(long now) {
    notedAtBySlice.values().removeIf(notedAt -> Math.abs(now - notedAt) > KEPT_MICROS);
  }

  /** The latest time that was ever noted. */
  long furthest() {
    return furthest.get();
  }

  boolean hasAny(long from, long to) {
    Long next = notedAtBySlice.ceilingKey(Slices.of(Math.max(0, from)));
    return next != null && next <= Slices.of(to);
  }
}

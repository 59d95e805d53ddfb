package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import java.util.HashMap;
import java.util.Map;

/**
 * How long an answer takes at best. A queue empties now and then, so what even the quickest answers
 * take is the network's time, and asking less would not shorten it.
 */
final class RoundTrips {
  /** An answer counts for one or two such periods. */
  private static final long PERIOD_MICROS = 3 * Timing.PROMISE;

  /** By monitor, the quickest of this period and of the one before. */
  private Map<String, Long> latest = new HashMap<>();

  private Map<String, Long> earlier = Map.of();
  private long periodEnd;
  private long median;

  void note(String monitor, long micros, long now) {
    if (now >= periodEnd) {
      earlier = latest;
      latest = new HashMap<>();
      periodEnd = now + PERIOD_MICROS;
    }
    if (micros < latest.getOrDefault(monitor, Long.MAX_VALUE)) {
      latest.put(monitor, micros);
      Map<String, Long> all = new HashMap<>(earlier);
      latest.forEach((each, least) -> all.merge(each, least, Math::min));
      median = all.values().stream().sorted().toList().get(all.size() / 2);
    }
  }

  /** The median of the monitors', or 0. */
  long leastMicros() {
    return median;
  }
}

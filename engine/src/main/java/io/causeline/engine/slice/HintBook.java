package io.causeline.engine.slice;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.WitnessHints;
import java.util.Map;
import java.util.TreeMap;

/** The {@link WitnessHints} of all key owners. Each repeats its own for as long as it has any. */
final class HintBook {
  private record Heard(WitnessHints hints, long at) {}

  private final Map<String, Heard> byMonitor = new TreeMap<>();

  void take(String monitor, WitnessHints hints, long now) {
    byMonitor.put(monitor, new Heard(hints, now));
  }

  WitnessHints at(long now) {
    byMonitor.values().removeIf(heard -> now - heard.at > 3 * Timing.PROMISE);
    return byMonitor.values().stream()
        .map(Heard::hints)
        .reduce(WitnessHints.NONE, WitnessHints::plus);
  }
}

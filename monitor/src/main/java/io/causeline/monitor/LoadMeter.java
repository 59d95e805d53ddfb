package io.causeline.monitor;

import java.util.ArrayDeque;

/** Measures how busy the two halves of the engine have been in the last two seconds. */
final class LoadMeter {
  private static final long WINDOW_MICROS = 2_000_000;

  /** A monitor that is busy because it catches up is not slow, so it counts as this busy. */
  private static final int CATCHING_UP_PERCENT = 60;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private record Sample(long at, long linking, long judging, long frontier) {}

  /** Takes the halves' busy times so far, and returns the share of the busier one. */
  int percent(long now, long linking, long judging, long frontier) {
    samples.add(new Sample(now, linking, judging, frontier));
    while (now - samples.element().at > WINDOW_MICROS) {
      samples.remove();
    }
    Sample first = samples.element();
    long judged = 100 * (judging - first.judging) / WINDOW_MICROS;
    // A frontier that has gone back is that of a partition which was just restored.
    boolean restored = samples.stream().anyMatch(sample -> sample.frontier > frontier);
    if (restored || frontier - first.frontier > now - first.at) {
      judged = Math.min(judged, CATCHING_UP_PERCENT);
    }
    return (int) Math.min(100, Math.max(judged, 100 * (linking - first.linking) / WINDOW_MICROS));
  }
}

package io.causeline.monitor;

import java.util.ArrayDeque;

/** Measures how busy the two halves of the engine have been in the last two seconds. */
final class LoadMeter {
  private static final long WINDOW_MICROS = 2_000_000;

  /** A monitor that is busy because it catches up is not slow, so it counts as this busy. */
  private static final int CATCHING_UP_PERCENT = 60;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long lastFrontier;

  /** How far the frontier has gone forward in all, whatever partitions came and went. */
  private long progress;

  private long restoredAt = Long.MIN_VALUE / 2;

  private record Sample(long at, long linking, long judging, long progress) {}

  /** Takes the halves' busy times so far, and returns the share of the busier one. */
  int percent(long now, long linking, long judging, long frontier) {
    // A frontier that is new, or has gone back, is that of a partition which was just restored.
    boolean restored = frontier < lastFrontier || (lastFrontier == 0 && frontier != 0);
    restoredAt = restored ? now : restoredAt;
    progress += restored ? 0 : frontier - lastFrontier;
    lastFrontier = frontier;
    samples.add(new Sample(now, linking, judging, progress));
    while (now - samples.element().at > WINDOW_MICROS) {
      samples.remove();
    }
    Sample first = samples.element();
    long judged = 100 * (judging - first.judging) / WINDOW_MICROS;
    if (now - restoredAt < WINDOW_MICROS / 2 || progress - first.progress > now - first.at) {
      judged = Math.min(judged, CATCHING_UP_PERCENT);
    }
    return (int) Math.min(100, Math.max(judged, 100 * (linking - first.linking) / WINDOW_MICROS));
  }
}

package io.causeline.monitor;

import static io.causeline.monitor.peer.Load.WINDOW_MICROS;

import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import java.util.ArrayDeque;

/** Measures how busy the two halves of the engine have lately been, and how much they have done. */
final class LoadMeter {
  /** A monitor that is busy because it catches up is not slow, so it counts as this busy. */
  private static final int CATCHING_UP_PERCENT = 60;

  /** A frontier that stands still counts as moving this far, so that every need is finite. */
  private static final long PROGRESS_MICROS_MIN = WINDOW_MICROS / 20;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long lastFrontier;

  /** How far the frontier has gone forward in all, whatever partitions came and went. */
  private long progress;

  /** The same, once for each partition. */
  private long judged;

  private long restoredAt = Long.MIN_VALUE / 2;

  /** The two halves' busy microseconds so far, and the records that were linked in them. */
  record Work(long linking, long judging, long records) {}

  private record Sample(long at, Work work, long progress, long judged) {}

  Load measure(long now, Work work, MonitorState.Judging partitions) {
    long frontier = partitions.frontier();
    // A frontier that is new, or has gone back, is that of a partition which was just restored.
    boolean restored = frontier < lastFrontier || (lastFrontier == 0 && frontier != 0);
    restoredAt = restored ? now : restoredAt;
    long step = restored ? 0 : frontier - lastFrontier;
    // With no partition, nothing here shows how fast checking goes.
    progress += frontier == 0 && !samples.isEmpty() ? now - samples.getLast().at : step;
    judged += step * Long.bitCount(partitions.held());
    lastFrontier = frontier;
    samples.add(new Sample(now, work, progress, judged));
    while (now - samples.element().at > WINDOW_MICROS) {
      samples.remove();
    }
    Sample first = samples.element();
    long linking = work.linking - first.work.linking;
    long judging = work.judging - first.work.judging;
    long gone = progress - first.progress;
    boolean catchesUp = now - restoredAt < WINDOW_MICROS / 2 || gone > now - first.at;
    long judgingPercent =
        Math.min(100 * judging / WINDOW_MICROS, catchesUp ? CATCHING_UP_PERCENT : 100);
    return new Load(
        (int) Math.max(judgingPercent, Math.min(100, 100 * linking / WINDOW_MICROS)),
        (int) (100 * Math.max(linking, judging) / Math.max(PROGRESS_MICROS_MIN, gone)),
        linking > judging,
        1_000 * linking / Math.max(1, work.records - first.work.records),
        1_000_000 * judging / Math.max(PROGRESS_MICROS_MIN, judged - first.judged));
  }
}

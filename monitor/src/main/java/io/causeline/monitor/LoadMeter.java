package io.causeline.monitor;

import static io.causeline.monitor.peer.Load.WINDOW_MICROS;

import io.causeline.monitor.peer.Load;
import java.util.ArrayDeque;

/** Measures how busy the two halves of the engine have lately been, and how far that took them. */
final class LoadMeter {
  /** A frontier that stands still counts as moving this far, so that every need is finite. */
  private static final long PROGRESS_MICROS_MIN = WINDOW_MICROS / 20;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private long lastFrontier;

  /** How far the frontier has gone forward in all, whatever partitions came and went. */
  private long progress;

  private record Sample(long at, long linking, long judging, long progress) {}

  /** Takes the halves' busy times so far, and tells of the busier one. */
  Load measure(long now, long linking, long judging, long frontier) {
    if (frontier == 0) {
      // With no partition, nothing here shows how fast checking goes.
      progress += samples.isEmpty() ? 0 : now - samples.getLast().at;
    } else if (lastFrontier != 0) {
      // A frontier that has gone back is that of a partition which was just restored.
      progress += Math.max(0, frontier - lastFrontier);
    }
    lastFrontier = frontier;
    samples.add(new Sample(now, linking, judging, progress));
    while (now - samples.element().at > WINDOW_MICROS) {
      samples.remove();
    }
    return last();
  }

  private Load last() {
    long busy = busy(0);
    return new Load((int) Math.min(100, 100 * busy / WINDOW_MICROS), need(busy));
  }

  /** The last measure, had no hot partition taken this part of the judging and held the rest up. */
  Load without(double hotPart) {
    Load whole = last();
    int need = need(busy(hotPart));
    return hotPart == 0 ? whole : new Load(Math.min(whole.percent(), need), need);
  }

  private long busy(double leftOut) {
    Sample first = samples.element();
    Sample last = samples.getLast();
    long judging = Math.round((1 - leftOut) * (double) (last.judging - first.judging));
    return Math.max(last.linking - first.linking, judging);
  }

  private int need(long busy) {
    return (int)
        (100 * busy / Math.max(PROGRESS_MICROS_MIN, progress - samples.element().progress));
  }
}

package io.causeline.monitor.check;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Keys;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Says when each partition's checkpoint is due. */
final class CheckpointSchedule {
  private static final long CHECKPOINT_MICROS = Timing.PROMISE / 2;

  /** Much state means a high rate, at which a takeover has little time to spare for its replay. */
  private static final long LARGE_CHECKPOINT_MICROS = Timing.PROMISE * 3 / 10;

  /** While checking is late, catching up comes before a large checkpoint for up to this long. */
  private static final long PUT_OFF_MICROS_MAX = LARGE_CHECKPOINT_MICROS;

  /** While time is being put aside, a takeover could not replay from a recent one either. */
  private static final long PUT_OFF_UNDER_OVERLOAD_MICROS = 2 * Timing.PROMISE;

  private static final long IDLE_CHECKPOINT_MICROS = 60_000_000;

  private final long[] dueAt = new long[Keys.PARTITIONS];

  /** Large checkpoints that were put off must not all come in one turn. */
  private long nextLargeAt;

  /** {@code putOff} is how long a large checkpoint waits beyond its time. */
  record Pace(boolean idle, long putOff) {
    static Pace of(boolean idle, boolean late, boolean overloaded) {
      return new Pace(
          idle, overloaded ? PUT_OFF_UNDER_OVERLOAD_MICROS : late ? PUT_OFF_MICROS_MAX : 0);
    }
  }

  void setDue(int partition, long time) {
    dueAt[partition] = time;
  }

  /** {@code take} returns false if that checkpoint cannot be taken now. */
  void takeDue(long now, Pace pace, IntPredicate isLarge, IntPredicate take) {
    // There may be too few turns for all large ones, so the one that has waited longest goes first.
    for (int partition :
        IntStream.range(0, Keys.PARTITIONS)
            .boxed()
            .sorted(Comparator.comparingLong(number -> dueAt[number]))
            .toList()) {
      boolean large = isLarge.test(partition);
      long busy = large ? LARGE_CHECKPOINT_MICROS : CHECKPOINT_MICROS;
      long period = pace.idle ? IDLE_CHECKPOINT_MICROS : busy;
      // Each partition has its own moment in the period, so that they do not all come at once.
      long phase = period * partition / Keys.PARTITIONS;
      long next = now + period - Math.floorMod(now - phase, period);
      if (now >= dueAt[partition] + (large ? pace.putOff : 0)
          && (!large || now >= nextLargeAt)
          && take.test(partition)) {
        dueAt[partition] = next;
        nextLargeAt = large ? now + LARGE_CHECKPOINT_MICROS / Keys.PARTITIONS : nextLargeAt;
      }
      dueAt[partition] = Math.min(dueAt[partition], next);
    }
  }
}

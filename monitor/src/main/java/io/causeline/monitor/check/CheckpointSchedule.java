package io.causeline.monitor.check;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Says when each partition's checkpoint is due. */
final class CheckpointSchedule {
  private static final long CHECKPOINT_MICROS = Timing.PROMISE / 2;

  /** Much state means a high rate, at which a takeover has little time to spare for its replay. */
  private static final long LARGE_CHECKPOINT_MICROS = Timing.PROMISE * 3 / 10;

  /** A monitor that is no busier than this replays fast, so its large ones need come no sooner. */
  private static final int LIGHT_PERCENT = 25;

  private static final long IDLE_CHECKPOINT_MICROS = 60_000_000;

  private final long[] dueAt = new long[Keys.PARTITIONS];

  /** Large checkpoints must not all come in one turn. */
  private long nextLargeAt;

  /** {@code putOff} is how long a large checkpoint waits beyond its time. */
  record Pace(boolean idle, long putOff) {
    static Pace of(boolean idle, int loadPercent) {
      return new Pace(
          idle, loadPercent <= LIGHT_PERCENT ? CHECKPOINT_MICROS - LARGE_CHECKPOINT_MICROS : 0);
    }
  }

  void bringForward(int partition, long time) {
    dueAt[partition] = Math.min(dueAt[partition], time);
  }

  void setDue(int partition, long time) {
    dueAt[partition] = time;
  }

  /**
   * The partitions whose checkpoints must be taken now. Checking waits for them, so large ones come
   * in groups that threads can share.
   *
   * @param together the most large ones at once
   * @param admit returns false if that checkpoint cannot be taken now
   */
  List<Integer> takeDue(
      long now, Pace pace, int together, IntPredicate isLarge, IntPredicate admit) {
    List<Integer> due = new ArrayList<>();
    List<Integer> large = new ArrayList<>();
    long largePeriod = pace.idle ? IDLE_CHECKPOINT_MICROS : LARGE_CHECKPOINT_MICROS;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      if (isLarge.test(partition)) {
        large.add(partition);
        dueAt[partition] = Math.min(dueAt[partition], now + largePeriod);
      } else if (takeSmall(partition, now, pace, admit)) {
        due.add(partition);
      }
    }
    if (now < nextLargeAt) {
      return due;
    }
    // There may be too few turns for all large ones, so the one that has waited longest goes first.
    large.sort(Comparator.comparingLong(number -> dueAt[number]));
    // Groups are of one size, since a smaller one would fill up with partitions that are not due.
    int groups = Math.max(1, (large.size() + together - 1) / together);
    int groupSize = (large.size() + groups - 1) / groups;
    int taken = 0;
    for (int partition : large) {
      long wait = taken == 0 ? pace.putOff : pace.putOff - largePeriod * 3 / 4;
      if (taken < groupSize && now >= dueAt[partition] + wait && admit.test(partition)) {
        due.add(partition);
        dueAt[partition] = now + largePeriod;
        taken++;
        nextLargeAt = now + taken * LARGE_CHECKPOINT_MICROS / Keys.PARTITIONS;
      }
    }
    return due;
  }

  private boolean takeSmall(int partition, long now, Pace pace, IntPredicate admit) {
    long period = pace.idle ? IDLE_CHECKPOINT_MICROS : CHECKPOINT_MICROS;
    // Each partition has its own moment in the period, so that they do not all come at once.
    long phase = period * partition / Keys.PARTITIONS;
    long next = now + period - Math.floorMod(now - phase, period);
    boolean takes = now >= dueAt[partition] && admit.test(partition);
    dueAt[partition] = takes ? next : Math.min(dueAt[partition], next);
    return takes;
  }
}

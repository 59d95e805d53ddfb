package io.causeline.engine.judge.budget;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Keys;
import java.util.Map;

/**
 * Finds the partition that takes longer than all of a monitor's others together, as one with a hot
 * key does. It would be as slow on any monitor, and each move makes it later. See
 * journal/bugs/overload/hot-key-is-passed-around.md.
 */
public final class HotPartition {
  /** What was spent counts for about this long. */
  private static final long REMEMBERED_MICROS = Timing.RETRY;

  /** Of fewer partitions, one always takes half the time. */
  private static final int PARTITIONS_MIN = 3;

  /** A move costs seconds, so a faster monitor is tried only once its reports are late anyway. */
  private static final long LAG_MAX = Timing.OVERDUE;

  private final double[] micros = new double[Keys.PARTITIONS];
  private final boolean[] wasInTimeHere = new boolean[Keys.PARTITIONS];
  private long reviewedAt;

  /** Threads may call it at once for different partitions. */
  public void spend(int partition, long taken) {
    micros[partition] += (double) taken;
  }

  /**
   * Returns the part of the time that such a partition takes, if it should stay here; or else 0.
   *
   * @param lags how late each partition of this monitor is
   */
  public double review(long now, Map<Integer, Long> lags) {
    double kept = Math.exp((double) Math.min(0, reviewedAt - now) / REMEMBERED_MICROS);
    reviewedAt = now;
    double all = 0;
    int hottest = 0;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      Long lag = lags.get(partition);
      micros[partition] *= lag == null ? 0 : kept;
      wasInTimeHere[partition] =
          lag != null && (wasInTimeHere[partition] || lag < Timing.WELL_IN_TIME);
      all += micros[partition];
      hottest = micros[partition] > micros[hottest] ? partition : hottest;
    }
    boolean isHot = lags.size() >= PARTITIONS_MIN && micros[hottest] > all / 2;
    // One that came late stays, so it moves at most once while it is behind.
    boolean mayMove = wasInTimeHere[hottest] && lags.getOrDefault(hottest, 0L) > LAG_MAX;
    return isHot && !mayMove ? micros[hottest] / all : 0;
  }
}

package io.causeline.bench.agent;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;

final class Statistics {
  private static final int RESAMPLES = 4000;

  private Statistics() {}

  /** A ratio and its 95% interval. */
  record Estimate(double ratio, double low, double high) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT, "%+.1f%% (%+.1f to %+.1f)", percent(ratio), percent(low), percent(high));
    }

    private static double percent(double ratio) {
      return 100 * (ratio - 1);
    }
  }

  static double median(double[] values) {
    return quantile(values, 0.5);
  }

  /** Interpolates between the two nearest ranks. */
  static double quantile(double[] values, double share) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    double rank = share * (sorted.length - 1);
    double below = sorted[(int) Math.floor(rank)];
    return below + (sorted[(int) Math.ceil(rank)] - below) * (rank - Math.floor(rank));
  }

  /**
   * The median of all ratios. The bootstrap draws whole runs, because the windows of one JVM share
   * its compiled code and heap layout, and so are not independent.
   */
  static Estimate medianOfRuns(List<double[]> runs) {
    Random random = new Random(1);
    double[] medians = new double[RESAMPLES];
    Arrays.setAll(
        medians,
        unused ->
            pooledMedian(random.ints(runs.size(), 0, runs.size()).mapToObj(runs::get).toList()));
    return new Estimate(pooledMedian(runs), quantile(medians, 0.025), quantile(medians, 0.975));
  }

  private static double pooledMedian(List<double[]> runs) {
    return median(runs.stream().flatMapToDouble(Arrays::stream).toArray());
  }
}

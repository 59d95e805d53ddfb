package io.causeline.bench.agent;

import java.util.Arrays;

final class Statistics {
  private Statistics() {}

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
}

package io.causeline.bench.mirror;

import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * A stretch of Poisson arrivals, which is the same in every JVM that has the same seed.
 *
 * @param from the monotonic time of the first arrival
 * @param lateNanos how long after it is due each flow starts, which only a control sets
 */
public record Arrivals(long flowsPerSecond, long seed, long from, long nanos, long lateNanos) {

  /** Starts each flow with the time at which it was due, and returns how many there were. */
  public int start(LongConsumer application) {
    SplittableRandom random = new SplittableRandom(seed);
    double meanGap = 1e9 / flowsPerSecond;
    int started = 0;
    for (long at = 0; at < nanos; at -= (long) (meanGap * Math.log(1 - random.nextDouble()))) {
      awaitTime(from + at + lateNanos);
      application.accept(from + at);
      started++;
    }
    return started;
  }

  private static void awaitTime(long time) {
    for (long left; (left = time - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }
}

package io.causeline.recorder.shipper.clock;

import io.causeline.wire.BatchHeader;

/**
 * What a measurement shows of the long time before it in which the clock was not measured. The
 * clock can have drifted only so far from either end of that time, so its later part is bounded
 * better from the end. Times are microseconds, as the clock showed them.
 *
 * @param errorAtEnd how far off the clock turned out to be, at most
 */
public record UnmeasuredSpan(long from, long until, long errorAtEnd) {
  /** A batch that begins this soon after the measurement may still state the error before it. */
  private static final long STATED_FOR_MICROS = 2_000_000;

  /** For the drift within the error of these times themselves. */
  private static final long SLACK_MICROS = 5_000;

  /** A batch's clock error, in which the drift from the nearer end takes the other's place. */
  public int errorOf(BatchHeader batch) {
    int stated = batch.clockErrorMicros();
    long drift = (Math.min(batch.since(), until) - from) / MeasuredClock.DRIFT_DIVISOR;
    if (batch.since() < from
        || batch.since() > until + STATED_FOR_MICROS
        || stated < drift - SLACK_MICROS) {
      return stated;
    }
    long farthest =
        Math.max(until - batch.since(), Math.max(batch.latest(), batch.watermark()) - until);
    long fromEnd = errorAtEnd + farthest / MeasuredClock.DRIFT_DIVISOR + SLACK_MICROS;
    return (int) Math.min(stated, stated - drift + fromEnd);
  }
}

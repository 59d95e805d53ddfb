package io.causeline.recorder.shipper.clock;

import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.SharedClock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sender's measure of cluster time in microseconds: this machine's monotonic clock plus an
 * offset. The wall clock never moves it. Other threads read the time from a {@link SharedClock}.
 *
 * <p>A round trip shows that the offset lies in an interval. The clock keeps the intersection of
 * all such intervals, widens it for drift as time passes, and uses its middle.
 *
 * <p>A monotonic clock can stand still, but never leaps. So an old lower bound stays true, while an
 * old upper bound is only a good guess until a later round trip has {@linkplain #doubtNanos borne
 * it out}.
 */
public final class MeasuredClock {
  /** One part in 2,000 is the most that ntpd and systemd-timesyncd change a clock's pace. */
  static final long DRIFT_DIVISOR = 2_000;

  /** Chrony may change it by one part in 12, here and at the monitor. */
  private static final long SLEW_DIVISOR = 6;

  /** That pace is allowed for only this long after it was seen, since it costs much accuracy. */
  private static final long SLEW_NANOS = 10_000_000_000L;

  /** In a shorter time between two measurements, the drift is too small to matter. */
  private static final long UNMEASURED_NANOS_MIN = 60_000_000_000L;

  private final LongSupplier localNanos;
  private long offsetNanos;

  /** When the offset falls, time stands at this value until it has caught up. */
  private long floor;

  private long lowestOffset;
  private long highestOffset;
  private long measuredAt;
  private long slewNanosLeft;
  private long offsetBeforeSlew;
  private boolean paceIsVoted = true;
  private int samples;
  private long lastHighestOffset;
  private @Nullable UnmeasuredSpan unmeasured;

  /** Null until the time is in use. */
  private @Nullable SharedClock shared;

  /** The largest error since {@link #takeError} was last called. */
  private long worstErrorNanos;

  public MeasuredClock(LongSupplier localNanos, long notBefore) {
    this.localNanos = localNanos;
    floor = notBefore;
  }

  public long now() {
    return Math.max((localNanos.getAsLong() + offsetNanos) / 1000, floor);
  }

  public long localNanos() {
    return localNanos.getAsLong();
  }

  /** How far cluster time is ahead of local time. */
  public long aheadMicros() {
    return offsetNanos / 1000;
  }

  /** How far cluster time is ahead of this machine's wall clock. */
  public long aheadOfWallMicros() {
    // A pause between the two readings makes it too small, so the better of two counts.
    long ahead = Long.MIN_VALUE;
    for (int reading = 0; reading < 2; reading++) {
      ahead =
          Math.max(ahead, (localNanos() + offsetNanos) / 1000 - System.currentTimeMillis() * 1000);
    }
    return ahead;
  }

  /**
   * One or two cannot outvote a slewed clock, so a slew may be theirs as well as this machine's.
   */
  public void monitorsAre(int count) {
    paceIsVoted = count >= 3;
  }

  public int samples() {
    return samples;
  }

  /**
   * Takes in a monitor's time and error bound, read between two readings of the local clock.
   * Returns 0 if it agrees with the earlier ones, and else how far off recent times may have been.
   */
  public int sample(long sentNanos, long receivedNanos, long time, long error) {
    long lowest = (time - error) * 1000 - receivedNanos;
    long highest = (time + error + 1) * 1000 - sentNanos;
    long jump = 0;
    unmeasured = null;
    lastHighestOffset = highest;
    if (samples++ > 0) {
      long elapsed = receivedNanos - measuredAt;
      long drift = drift(elapsed);
      long apart = Math.max(lowest - highestOffset, lowestOffset - highest);
      worstErrorNanos = Math.max(worstErrorNanos, errorNanos(receivedNanos));
      slewNanosLeft = Math.max(0, slewNanosLeft - elapsed);
      if (apart > elapsed / DRIFT_DIVISOR && apart <= elapsed / SLEW_DIVISOR) {
        offsetBeforeSlew = slewNanosLeft == 0 ? offsetNanos : offsetBeforeSlew;
        slewNanosLeft = SLEW_NANOS;
      }
      if (apart <= drift) {
        lowest = Math.max(lowest, lowestOffset - drift);
        highest = Math.min(highest, highestOffset + drift);
        if (elapsed >= UNMEASURED_NANOS_MIN && drift == elapsed / DRIFT_DIVISOR) {
          unmeasured =
              new UnmeasuredSpan(
                  (measuredAt + offsetNanos) / 1000,
                  (receivedNanos + offsetNanos) / 1000,
                  micros(Math.max(highest - offsetNanos, offsetNanos - lowest)));
        }
      } else {
        // This machine was frozen, a clock is being slewed, or cluster time jumped.
        jump = Math.max(Math.abs(lowest - offsetNanos), Math.abs(highest - offsetNanos));
        worstErrorNanos = Math.max(worstErrorNanos, jump);
      }
    }
    lowestOffset = lowest;
    highestOffset = highest;
    measuredAt = receivedNanos;
    if (shared != null) {
      floor = now();
    }
    offsetNanos = lowest + (highest - lowest) / 2;
    if (shared != null) {
      shared.set(offsetNanos, floor);
    }
    worstErrorNanos = Math.max(worstErrorNanos, errorNanos(receivedNanos));
    return jump == 0 ? 0 : micros(jump);
  }

  /** The longest freeze of this clock that the last sample may have hidden, by a slow ping. */
  public long doubtNanos() {
    return lastHighestOffset - highestOffset;
  }

  /** How far behind this clock is if there was such a freeze. */
  public int errorIfFrozen() {
    return micros(lastHighestOffset - offsetNanos);
  }

  /** Null unless the last sample came after a long time, and showed neither a jump nor a slew. */
  @Nullable
  public UnmeasuredSpan unmeasured() {
    return unmeasured;
  }

  /** From here on the time is in use, and never falls. Earlier samples may move it freely. */
  public void start(Segment segment) {
    shared = segment.clock(localNanos);
    shared.set(offsetNanos, floor);
    shared.setRecent(0);
    shared.takePush();
    worstErrorNanos = 0;
  }

  /** A bound in microseconds on the error of another clock, which showed this at a local time. */
  public long errorOf(long time, long local) {
    return Math.abs(time - (local + offsetNanos) / 1000) + micros(errorNanos(local));
  }

  /** A time that is certainly not before this local time, which has passed. */
  public long latestPossibleAt(long local) {
    long elapsed = localNanos() - local;
    return latestPossible() - (elapsed - elapsed / SLEW_DIVISOR) / 1000;
  }

  /** A time that is certainly not in the past. */
  public long latestPossible() {
    return now() + errorNanos(localNanos()) / 1000 + 1;
  }

  /**
   * A bound in microseconds on the error of every time read or recorded since the last call. The
   * error of a node whose stamp has pushed a record ahead may never be heard of, so that counts
   * too.
   */
  public int takeError() {
    long push = 0;
    if (shared != null) {
      shared.setRecent(now());
      push = shared.takePush();
    }
    long current = errorNanos(localNanos());
    long worst = Math.max(worstErrorNanos, current);
    worstErrorNanos = current;
    return micros(worst + push * 1000);
  }

  private static int micros(long errorNanos) {
    return (int) Math.min(Integer.MAX_VALUE, errorNanos / 1000 + 1);
  }

  private long drift(long elapsed) {
    return elapsed / DRIFT_DIVISOR + Math.min(elapsed, slewNanosLeft) / SLEW_DIVISOR;
  }

  private long errorNanos(long local) {
    long heldAhead = Math.max(0, floor * 1000 - (local + offsetNanos));
    long disputed =
        paceIsVoted || slewNanosLeft == 0 ? 0 : Math.abs(offsetNanos - offsetBeforeSlew);
    return (highestOffset - lowestOffset) / 2 + drift(local - measuredAt) + heldAhead + disputed;
  }
}

package io.causeline.monitor.peer;

import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Cluster time, in microseconds: the monotonic clock plus an offset, which is known to lie in an
 * interval. Each measurement against the leader narrows the interval, and drift widens it. A new
 * leader carries on from its own estimate, so no wall clock is read while any monitor is running.
 * The leader keeps the pace of most monitors' clocks, which a {@link PaceVote} finds.
 */
public final class ClusterClock {
  /** Two machines' monotonic clocks are taken to differ in pace by at most one part in this. */
  private static final long DRIFT_DIVISOR = 10_000;

  /** Chrony may slew each clock by one part in 12, which is allowed for only once it is seen. */
  static final long SLEW_DIVISOR = 6;

  private static final long SLEW_MICROS = 10_000_000;

  /** A correction backwards is waited out, unless it is so large that time would stand still. */
  private static final long WAIT_MICROS_MAX = 1_000_000;

  /** By then the others follow a new leader, whose time is right from there on by definition. */
  private static final long TAKE_OVER_MICROS = 2_000_000;

  private final LongSupplier monotonic;
  private final FreezeVote freeze = new FreezeVote();
  private final PaceVote pace = new PaceVote();
  private boolean known;
  private long lowOffset;
  private long highOffset;
  private long agedAt;
  private long measuredAt;
  private long slewMicrosLeft;
  private long slewWidening;
  private boolean leading;
  private long leadingSince;
  private long latest;

  /** How far the leader's time has fallen back, while it may yet catch up. */
  private long disputed;

  private long disputedSince;

  public ClusterClock(LongSupplier monotonic) {
    this.monotonic = monotonic;
  }

  public synchronized boolean known() {
    return known;
  }

  /** Meaningless until the time is {@link #known}. */
  public synchronized long now() {
    long estimate = estimate();
    if (estimate > latest || latest - estimate > WAIT_MICROS_MAX) {
      latest = estimate;
    }
    return latest;
  }

  /** How far {@link #now} may be from the leader's time. */
  public synchronized long error() {
    return ownError() + disputed;
  }

  /** The same without a step back of the leader's, of which a heartbeat must convince it. */
  synchronized long ownError() {
    age();
    long ofPace = leading ? pace.doubt() : 0;
    long outvoted = freeze.isCatchingUp(agedAt) ? FreezeVote.DOUBT_MICROS : ofPace;
    return (highOffset - lowOffset + 1) / 2 + outvoted + Math.max(0, now() - estimate());
  }

  /** Begins the time of a cluster in which no monitor knows it. */
  public synchronized void startAt(long time) {
    agedAt = monotonic.getAsLong();
    lowOffset = time - agedAt;
    highOffset = lowOffset;
    known = true;
  }

  /**
   * Begins at the time that is chosen for a reading of the wall clock, if one is. In a cold JVM the
   * choice takes tens of milliseconds, which the cluster's time would otherwise lack for good.
   */
  public void startFrom(LongSupplier wallClock, LongFunction<OptionalLong> choice) {
    long reading = wallClock.getAsLong();
    long readAt = monotonic.getAsLong();
    choice.apply(reading).ifPresent(time -> startAt(time + monotonic.getAsLong() - readAt));
  }

  /** Says whether this is the clock that the others follow. */
  public synchronized void lead(boolean leads) {
    age();
    leadingSince = leading ? leadingSince : agedAt;
    leading = leads;
    disputed = leads ? 0 : disputed;
  }

  /** Takes a peer's heartbeat. Only one that echoes a recent one shows when it was sent. */
  public synchronized void hear(String peer, Heartbeat.Times times, boolean echoes, boolean leads) {
    if (known && times.time() != 0) {
      catchUpWith(peer, times.time() - times.error());
    }
    if (echoes) {
      comparePace(peer, times.sentAt(), times.surelySentSince());
    }
    if (echoes && times.time() != 0 && (leads || !known)) {
      measure(times.time(), times.error(), times.sentSince(monotonic.getAsLong()));
    }
  }

  private void catchUpWith(String peer, long pastTime) {
    age();
    freeze
        .hear(peer, pastTime - agedAt, highOffset, agedAt)
        .ifPresent(
            offset -> {
              pace.caughtUp(offset - lowOffset, agedAt);
              highOffset += offset - lowOffset;
              lowOffset = offset;
            });
  }

  /**
   * Takes a reading of a peer's monotonic clock, which was made since {@code since} on this one.
   */
  public synchronized void comparePace(String peer, long reading, long since) {
    long gained = pace.hear(peer, reading, since, monotonic.getAsLong());
    if (leading) {
      lowOffset += gained;
      highOffset += gained;
    }
  }

  /** Takes another clock's reading, which was made since {@code since} on the monotonic clock. */
  public synchronized void measure(long time, long error, long since) {
    age();
    long low = time - error - agedAt;
    long high = time + error - since;
    if (waitsForLeader(low, high)) {
      return;
    }
    long apart = Math.max(low - highOffset, lowOffset - high) + slewWidening;
    if (known && apart > 0 && apart <= (agedAt - measuredAt) / SLEW_DIVISOR) {
      slewMicrosLeft = SLEW_MICROS;
    }
    measuredAt = agedAt;
    slewWidening = 0;
    boolean agrees = known && low <= highOffset && high >= lowOffset;
    lowOffset = agrees ? Math.max(lowOffset, low) : low;
    highOffset = agrees ? Math.min(highOffset, high) : high;
    known = true;
  }

  /** A leader whose time has fallen back was frozen, and needs this clock in order to catch up. */
  private boolean waitsForLeader(long low, long high) {
    disputedSince = disputed == 0 ? agedAt : disputedSince;
    boolean waits =
        known
            && lowOffset - high > FreezeVote.FREEZE_MICROS_MIN
            && agedAt - disputedSince < FreezeVote.CATCH_UP_MICROS;
    disputed = waits ? highOffset - low : 0;
    return waits;
  }

  private long estimate() {
    return monotonic.getAsLong() + lowOffset + (highOffset - lowOffset) / 2;
  }

  /** A follower grows less sure with time. A leader grows surer, as the others come round to it. */
  private void age() {
    long now = monotonic.getAsLong();
    long drift = now / DRIFT_DIVISOR - agedAt / DRIFT_DIVISOR;
    long slewing = Math.min(now - agedAt, slewMicrosLeft);
    long slew = (agedAt + slewing) / SLEW_DIVISOR - agedAt / SLEW_DIVISOR;
    slewMicrosLeft -= slewing;
    slewWidening += slew;
    long doubt = (highOffset - lowOffset) / 2;
    long narrowing = now - leadingSince < TAKE_OVER_MICROS ? Math.min(10 * drift, doubt) : doubt;
    long widening = leading ? -narrowing : drift + slew;
    lowOffset -= widening;
    highOffset += widening;
    agedAt = now;
  }
}

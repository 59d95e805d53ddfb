package io.causeline.recorder.shipper.clock;

import io.causeline.wire.Notice;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that cluster time has stood still, as it does when all monitors are frozen with their
 * clocks. Its offset from this machine's clock then falls faster than any slew can explain, and
 * stays down. See journal/decisions/standstills.md.
 */
public final class StandstillWatch {
  /** Linux lets nobody change a clock's pace by more than one part in this. */
  private static final long SLEW_DIVISOR = 10;

  /** With no answer for longer than this, a slew cannot be told from a standstill. */
  private static final long UNWATCHED_NANOS = 1_000_000_000;

  /** One monitor that was frozen alone has caught up with the others by then. */
  private static final long CATCH_UP_NANOS = 300_000_000;

  /** One that cannot hear them has turned its agents away by then, or has caught up and is sure. */
  private static final long DISPUTE_NANOS = 2_500_000_000L;

  /** Until this local time, the offset from before a fall may yet prove right. */
  private record Dispute(long aheadMicros, long untilNanos) {}

  /**
   * A round trip's bounds on the offset. The cluster's times and the chosen offset are
   * microseconds.
   */
  private record Trip(
      long receivedNanos, long lowest, long highest, long earliest, long latest, long ahead) {}

  private final Deque<Dispute> disputes = new ArrayDeque<>();

  /** The last one before any fall. */
  private @Nullable Trip before;

  /** The first one that showed a fall, until that is undone or told. */
  private @Nullable Trip fall;

  /** When its ping was sent. No later slew can explain the fall. */
  private long fellAt;

  /** The part of the time since {@code before} in which no slew is allowed for. */
  private long unwatchedNanos;

  private long answeredAt;
  private boolean undecided;

  /**
   * Takes the same as {@link MeasuredClock#sample}, and the offset after it. Gives a standstill
   * once it is certain.
   */
  public Notice.@Nullable Standstill sample(
      long sentNanos, long receivedNanos, long time, long error, long aheadMicros) {
    long lowest = (time - error) * 1000 - receivedNanos;
    long highest = (time + error + 1) * 1000 - sentNanos;
    Trip trip = new Trip(receivedNanos, lowest, highest, time - error, time + error, aheadMicros);
    if (before != null && fall == null) {
      unwatchedNanos += Math.max(0, receivedNanos - answeredAt - UNWATCHED_NANOS);
    }
    answeredAt = receivedNanos;
    Trip old = before == null ? trip : before;
    boolean isDown = highest < lowestAt(old, fall == null ? sentNanos : fellAt);
    boolean isUp = lowest >= lowestAt(old, fall == null ? receivedNanos : fellAt);
    if (isDown && fall == null) {
      fall = trip;
      fellAt = sentNanos;
      disputes.add(new Dispute(old.ahead, receivedNanos + DISPUTE_NANOS));
    }
    disputes.removeIf(dispute -> sentNanos - dispute.untilNanos > 0);
    boolean hadTime = fall != null && sentNanos - fall.receivedNanos >= CATCH_UP_NANOS;
    boolean stays = isDown && hadTime;
    long lostNanos = old.highest + unwatchedNanos / MeasuredClock.DRIFT_DIVISOR - lowest;
    if (isUp || stays) {
      before = trip;
      fall = null;
      unwatchedNanos = 0;
    }
    undecided = fall != null && !hadTime;
    return stays ? new Notice.Standstill(old.earliest, trip.latest, lostNanos / 1000 + 1) : null;
  }

  /** The lowest that a slew or drift could have made a trip's offset by this local time. */
  private long lowestAt(Trip trip, long nanos) {
    long elapsed = Math.abs(nanos - trip.receivedNanos);
    long watched = Math.min(elapsed, Math.max(UNWATCHED_NANOS, elapsed - unwatchedNanos));
    return trip.lowest - watched / SLEW_DIVISOR - (elapsed - watched) / MeasuredClock.DRIFT_DIVISOR;
  }

  /** How far this offset is too low, if the recent falls were only one monitor's. */
  public int disputedMicros(long aheadMicros) {
    long micros = 0;
    for (Dispute dispute : disputes) {
      micros = Math.max(micros, dispute.aheadMicros - aheadMicros);
    }
    return (int) Math.min(Integer.MAX_VALUE, micros);
  }

  /** Whether the time has just fallen back, and may yet catch up. */
  public boolean isUndecided() {
    return undecided;
  }
}

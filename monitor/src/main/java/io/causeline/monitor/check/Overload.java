package io.causeline.monitor.check;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;

/**
 * Decides what to give up when checking falls behind, least harm first: the partitions that it
 * stands by for, then all but one of those that it acts for, and last a stretch of time. What is
 * given up comes back only as far as there is time to spare, so that relief does not undo itself.
 */
final class Overload {
  /** By then the flagging of open matches must begin, for the gaps to be stored within 10 s. */
  static final long SKIP_LAG_MICROS = 6_000_000;

  private static final long STRETCH_MICROS = 700_000;
  private static final long CALM_LAG_MICROS = 1_000_000;
  private static final long LIGHTEN_LAG_MICROS = 1_500_000;
  private static final long SHED_LAG_MICROS = 2_500_000;

  /** By then a peer that has room has copied the partitions, and stands in. */
  private static final long HELP_AWAITED_LAG_MICROS = 5_000_000;

  private static final long LIGHTEN_WAIT_MICROS = 4_000_000;
  private static final long SHED_WAIT_MICROS = 5_000_000;

  /** With less, the monitor is waiting for batches, and giving something up would not help. */
  private static final double BUSY_SHARE = 0.8;

  private static final double BUSY_SHARE_AIMED_AT = 0.9;

  /** At this pace the stretches between skips are long enough to settle most matches. */
  private static final double SKIPPING_PAYS_PACE = 0.6;

  /** A lag that will be made up this soon is not worth a skip, which flags every open match. */
  private static final long CATCH_UP_MICROS = 5_000_000;

  private static final long RECOVERY_MICROS = 45_000_000;

  /** Until then the pace says little: the code is cold, and the agents are still returning. */
  private static final long RECOVERY_PATIENCE_MICROS = 20_000_000;

  /** After an outage the pace is uneven, as agents return and partitions are adopted. */
  private static final long RECOVERY_STRETCH_MICROS = 4_000_000;

  private final Pace pace = new Pace();
  private int capacity = Keys.PARTITIONS;
  private boolean shedding;
  private double paceBeforeShedding;
  private boolean sheddingIsFutile;

  /**
   * How a monitor stands. All times are cluster time.
   *
   * @param position the time up to which the engine has been fed
   * @param progress the time through which it could vouch
   * @param held how many partitions it holds
   * @param acting how many of them it acts for
   * @param share how many it acts for when all monitors are well
   * @param needed whether the ledger waits for it, and no other monitor is about to step in
   * @param peerHasRoom whether a current peer still has time to stand by
   * @param peersSkippedTo the latest time that a live peer has skipped to
   * @param sinceOutage see {@link Outages}
   */
  record Look(
      long now,
      long position,
      long progress,
      int held,
      int acting,
      int share,
      boolean needed,
      boolean peerHasRoom,
      long peersSkippedTo,
      long sinceOutage) {
    long lag() {
      return now - position;
    }
  }

  /** How many partitions this monitor can afford to work on. */
  int capacity() {
    return capacity;
  }

  /** Whether the capacity holds for those that it acts for too. A takeover alone sheds nothing. */
  boolean shedding() {
    return shedding;
  }

  void idled(long micros) {
    pace.idled(micros);
  }

  /** Returns the time to skip to, or 0. */
  long review(Look look) {
    long lag = look.lag();
    capacity = shedding ? capacity : Math.max(capacity, look.acting());
    boolean recovering = look.sinceOutage() < RECOVERY_MICROS && lag > SKIP_LAG_MICROS;
    if (look.sinceOutage() == 0) {
      pace.restart(look.now(), look.position(), look.progress());
    }
    long stretch = recovering ? RECOVERY_STRETCH_MICROS : STRETCH_MICROS;
    boolean measured = pace.measure(look.now(), look.position(), look.progress(), stretch);
    boolean busy = pace.busyShare() >= BUSY_SHARE;
    if (measured && !busy && lag < CALM_LAG_MICROS) {
      takeBack(look);
    }
    boolean judged = busy && pace.known();
    // The most that it can hope for, if all its time went on the partitions that it lets go.
    double bestPace = judged && measured ? pace.value() * lighten(look) : pace.value();
    if (!look.needed()) {
      // What those who act have skipped is under a gap already.
      boolean follows = look.peersSkippedTo() > look.position() && lag > SKIP_LAG_MICROS;
      return follows ? skip(look, look.peersSkippedTo()) : 0;
    }
    if (judged && lag > SKIP_LAG_MICROS) {
      long time = Math.max(CATCH_UP_MICROS, RECOVERY_MICROS - look.sinceOutage());
      boolean catchesUp = (bestPace - 1) * (double) time > (double) (lag - SKIP_LAG_MICROS);
      return catchesUp || look.sinceOutage() < RECOVERY_PATIENCE_MICROS
          ? 0
          : skip(look, look.now() - look.now() % BatchHeader.EPOCH_MICROS);
    }
    if (judged && measured && bestPace < 1) {
      shed(look, bestPace);
    }
    return 0;
  }

  /**
   * Lets the copies go if that is due, and returns by what factor the partitions are fewer. It
   * keeps its own share even while others act for that, so as to take it back.
   */
  private double lighten(Look look) {
    int working = working(look);
    int kept = Math.max(look.acting(), look.share());
    boolean losesGround = pace.value() < 1 && look.lag() > LIGHTEN_LAG_MICROS;
    if (!losesGround || working <= kept || waitMicros(look, pace.value()) <= LIGHTEN_WAIT_MICROS) {
      return 1;
    }
    cut(look, kept);
    return (double) working / kept;
  }

  private void shed(Look look, double bestPace) {
    int working = Math.min(working(look), look.acting());
    // Reading costs the same however few partitions are left, so the cut is deeper than the pace.
    int fewer = Math.max(1, (int) (working * Math.min(0.75, bestPace * bestPace)));
    boolean due =
        look.lag() > (look.peerHasRoom() ? HELP_AWAITED_LAG_MICROS : SHED_LAG_MICROS)
            && (shedding || waitMicros(look, bestPace) > SHED_WAIT_MICROS);
    if (due && fewer < working && !sheddingIsFutile) {
      paceBeforeShedding = shedding ? paceBeforeShedding : pace.value();
      shedding = true;
      cut(look, fewer);
    }
  }

  /** How long the batch that comes now will lie unread. */
  private static double waitMicros(Look look, double pace) {
    return (double) look.lag() / pace;
  }

  private int working(Look look) {
    return Math.min(capacity, look.held());
  }

  private void cut(Look look, int partitions) {
    capacity = partitions;
    pace.restart(look.now(), look.position(), look.progress());
  }

  private void takeBack(Look look) {
    int working = Math.max(1, working(look));
    double affordable = working * BUSY_SHARE_AIMED_AT / Math.max(0.01, pace.busyShare());
    capacity = Math.max(capacity, (int) Math.min(Keys.PARTITIONS, Math.ceil(affordable)));
    shedding &= capacity < look.acting();
    sheddingIsFutile = false;
  }

  private long skip(Look look, long time) {
    if (capacity == 1 && look.acting() > 1 && paceBeforeShedding >= SKIPPING_PAYS_PACE) {
      sheddingIsFutile = true;
      shedding = false;
    }
    pace.restart(look.now(), time, time);
    return time;
  }
}

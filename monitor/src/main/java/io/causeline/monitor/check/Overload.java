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

  /** After an outage the pace is uneven, as agents return and partitions are adopted. */
  private static final long RECOVERY_STRETCH_MICROS = 4_000_000;

  private final Pace pace = new Pace();
  private int capacity = Keys.PARTITIONS;
  private double paceBeforeShedding;
  private boolean sheddingIsFutile;

  /**
   * How a monitor stands. All times are cluster time.
   *
   * @param position the time up to which the engine has been fed
   * @param held how many partitions it holds
   * @param acting how many of them it acts for
   * @param share how many it acts for when all monitors are well
   * @param needed whether the ledger waits for it, and no other monitor is about to step in
   * @param peersSkippedTo the latest time that a live peer has skipped to
   * @param sinceOutage see {@link Outages}
   */
  record Look(
      long now,
      long position,
      int held,
      int acting,
      int share,
      boolean needed,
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

  void idled(long micros) {
    pace.idled(micros);
  }

  /** Returns the time to skip to, or 0. */
  long review(Look look) {
    long lag = look.lag();
    boolean recovering = look.sinceOutage() < RECOVERY_MICROS && lag > SKIP_LAG_MICROS;
    if (look.sinceOutage() == 0) {
      pace.restart(look.now(), look.position());
    }
    long stretch = recovering ? RECOVERY_STRETCH_MICROS : STRETCH_MICROS;
    boolean measured = pace.measure(look.now(), look.position(), stretch);
    boolean busy = pace.busyShare() >= BUSY_SHARE;
    if (measured && !busy && lag < CALM_LAG_MICROS) {
      takeBack(look);
    }
    boolean losesGround = measured && pace.known() && busy && pace.value() < 1;
    if (losesGround) {
      lighten(look);
    }
    if (!look.needed()) {
      // What those who act have skipped is under a gap already.
      boolean follows = look.peersSkippedTo() > look.position() && lag > SKIP_LAG_MICROS;
      return follows ? skip(look, look.peersSkippedTo()) : 0;
    }
    if (!pace.known() || !busy) {
      return 0;
    }
    if (lag > SKIP_LAG_MICROS) {
      long time = Math.max(CATCH_UP_MICROS, RECOVERY_MICROS - look.sinceOutage());
      boolean catchesUp = (pace.value() - 1) * (double) time > (double) (lag - SKIP_LAG_MICROS);
      return catchesUp ? 0 : skip(look, look.now() - look.now() % BatchHeader.EPOCH_MICROS);
    }
    if (losesGround) {
      shed(look);
    }
    return 0;
  }

  /** It keeps its own share even while others act for it, so as to take that back. */
  private void lighten(Look look) {
    int kept = Math.max(look.acting(), look.share());
    boolean due = look.lag() > LIGHTEN_LAG_MICROS && waitMicros(look) > LIGHTEN_WAIT_MICROS;
    if (due && working(look) > kept) {
      cut(look, kept);
    }
  }

  private void shed(Look look) {
    int working = Math.min(working(look), look.acting());
    boolean shedding = working < look.acting();
    // Reading costs the same however few partitions are left, so the cut is deeper than the pace.
    int fewer = Math.max(1, (int) (working * Math.min(0.75, pace.value() * pace.value())));
    boolean due = look.lag() > SHED_LAG_MICROS && (shedding || waitMicros(look) > SHED_WAIT_MICROS);
    if (due && fewer < working && !sheddingIsFutile) {
      paceBeforeShedding = shedding ? paceBeforeShedding : pace.value();
      cut(look, fewer);
    }
  }

  /** How long the batch that comes now will lie unread, at the present pace. */
  private double waitMicros(Look look) {
    return (double) look.lag() / pace.value();
  }

  private int working(Look look) {
    return Math.min(capacity, look.held());
  }

  private void cut(Look look, int partitions) {
    capacity = partitions;
    pace.restart(look.now(), look.position());
  }

  private void takeBack(Look look) {
    int working = Math.max(1, working(look));
    double affordable = working * BUSY_SHARE_AIMED_AT / Math.max(0.01, pace.busyShare());
    capacity = Math.max(capacity, (int) Math.min(Keys.PARTITIONS, Math.ceil(affordable)));
    sheddingIsFutile = false;
  }

  private long skip(Look look, long time) {
    if (capacity == 1 && look.acting() > 1 && paceBeforeShedding >= SKIPPING_PAYS_PACE) {
      sheddingIsFutile = true;
      capacity = look.acting();
    }
    pace.restart(look.now(), time);
    return time;
  }
}

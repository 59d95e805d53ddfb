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

  /** At this pace the lag grows too fast to wait and see. */
  private static final double SWAMPED_PACE = 0.5;

  /** With less, the monitor is waiting for batches, and giving something up would not help. */
  private static final double BUSY_SHARE = 0.8;

  private static final double BUSY_SHARE_AIMED_AT = 0.9;

  /**
   * A copy is dear to fetch, and a short stretch may be a lull. So copies come back at once only as
   * far as they leave this much room, and otherwise on the evidence of a long stretch.
   */
  private static final double AMPLE_BUSY_SHARE = 0.5;

  private static final long LONG_STRETCH_MICROS = 10_000_000;

  /**
   * Shedding checks fewer messages than skipping does, since all must still be read, but it checks
   * its keys whole. It is worth that down to this share.
   */
  private static final double SHEDDING_YIELD_MIN = 0.5;

  /** Once time has been skipped, another skip costs little, so shedding must be likely to work. */
  private static final double SHEDDING_SURELY_HELPS_PACE = 0.8;

  /** A lag that will be made up this soon is not worth a skip, which flags every open match. */
  private static final long CATCH_UP_MICROS = 5_000_000;

  private static final long HURRY_AHEAD_MICROS = 1_000_000;

  private static final long RECOVERY_MICROS = 45_000_000;

  /** Until then the pace of an engine that has never been current says little: its code is cold. */
  private static final long COLD_PATIENCE_MICROS = 20_000_000;

  /** After an outage the pace is uneven, as agents return and partitions are adopted. */
  private static final long RECOVERY_STRETCH_MICROS = 4_000_000;

  private final Pace pace = new Pace();
  private final Pace longPace = new Pace();
  private int capacity = Keys.PARTITIONS;
  private boolean shedding;
  private boolean strained;
  private boolean skipping;
  private long hurriedUntil;
  private boolean warm;
  private double leastPaceToShed;

  /** How many partitions this monitor can afford to work on. */
  int capacity() {
    return capacity;
  }

  /** Whether the capacity holds for those that it acts for too. A takeover alone sheds nothing. */
  boolean shedding() {
    return shedding;
  }

  /** Whether it has given something up since it was last calm. */
  boolean strained() {
    return strained;
  }

  /** Triggers before this time lie in or between skips, so their gaps need no detail. */
  long hurriedUntil() {
    return hurriedUntil;
  }

  void idled(long micros) {
    pace.idled(micros);
    longPace.idled(micros);
  }

  void read(long micros) {
    pace.read(micros);
  }

  /** Returns the time to skip to, or 0. */
  long review(Load load) {
    long lag = load.lag();
    capacity = shedding ? capacity : Math.max(capacity, load.acting());
    boolean recovering = load.sinceOutage() < RECOVERY_MICROS && lag > SKIP_LAG_MICROS;
    if (load.sinceOutage() == 0) {
      pace.restart(load.now(), load.position(), load.progress());
    }
    long stretch = recovering ? RECOVERY_STRETCH_MICROS : STRETCH_MICROS;
    boolean measured = pace.measure(load.now(), load.position(), load.progress(), stretch);
    boolean busy = pace.busyShare() >= BUSY_SHARE;
    if (measured && !busy && !pace.heldUp() && lag < CALM_LAG_MICROS) {
      warm = true;
      strained = false;
      skipping = false;
      takeBack(load);
    }
    boolean judged = busy && pace.known();
    if (skipping && judged && pace.value() < SHEDDING_SURELY_HELPS_PACE) {
      hurriedUntil = Math.max(hurriedUntil, load.position() + HURRY_AHEAD_MICROS);
    }
    // The most that it can hope for, if all its time went on the partitions that it lets go.
    double bestPace = judged && measured ? pace.value() * lighten(load) : pace.value();
    if (!load.needed()) {
      // What those who act have skipped is under a gap already.
      boolean follows = load.peersSkippedTo() > load.position() && lag > SKIP_LAG_MICROS;
      return follows ? skip(load, load.peersSkippedTo()) : 0;
    }
    if (judged && lag > SKIP_LAG_MICROS) {
      long time = Math.max(CATCH_UP_MICROS, RECOVERY_MICROS - load.sinceOutage());
      boolean catchesUp = (bestPace - 1) * (double) time > (double) (lag - SKIP_LAG_MICROS);
      return catchesUp || (!warm && load.sinceOutage() < COLD_PATIENCE_MICROS)
          ? 0
          : skip(load, load.now() - load.now() % BatchHeader.EPOCH_MICROS);
    }
    if (judged && shedding && pace.readsTooSlowly()) {
      giveUpShedding();
    } else if (judged && measured && bestPace < 1) {
      shed(load, bestPace);
    }
    return 0;
  }

  /** Lets the copies go if that is due, and returns by what factor the partitions are fewer. */
  private double lighten(Load load) {
    int working = working(load);
    int kept = kept(load);
    boolean losesGround =
        pace.value() < 1
            && load.lag() > LIGHTEN_LAG_MICROS
            && waitMicros(load, pace.value()) > LIGHTEN_WAIT_MICROS;
    boolean swamped = pace.value() < SWAMPED_PACE && load.lag() > CALM_LAG_MICROS;
    if (!(losesGround || swamped) || working <= kept) {
      return 1;
    }
    cut(load, kept);
    return (double) working / kept;
  }

  private void shed(Load load, double bestPace) {
    int working = Math.min(working(load), load.acting());
    // Reading costs the same however few partitions are left, so the cut is deeper than the pace.
    int fewer = Math.max(1, (int) (working * Math.min(0.75, bestPace * bestPace)));
    boolean due =
        load.lag() > (load.peerHasRoom() ? HELP_AWAITED_LAG_MICROS : SHED_LAG_MICROS)
            && (shedding || waitMicros(load, bestPace) > SHED_WAIT_MICROS);
    boolean mayHelp =
        shedding
            || (pace.least() >= leastPaceToShed
                && sheddingYield(bestPace / pace.value()) >= SHEDDING_YIELD_MIN);
    if (due && fewer < working && mayHelp) {
      shedding = true;
      cut(load, fewer);
    }
  }

  /** The share of the keys that it could keep up with, over the share of the stream that it can. */
  private double sheddingYield(double lightenedBy) {
    double reading = pace.readingCost();
    double matching = Math.max(0.01, 1 / pace.value() - reading) / lightenedBy;
    return (1 - reading) / matching * (reading + matching);
  }

  /** How long the batch that comes now will lie unread. */
  private static double waitMicros(Load load, double pace) {
    return (double) load.lag() / pace;
  }

  /** It keeps its own share even while others act for that, so as to take it back. */
  private static int kept(Load load) {
    return Math.max(load.acting(), load.share());
  }

  private int working(Load load) {
    return Math.min(capacity, load.held());
  }

  private void cut(Load load, int partitions) {
    capacity = partitions;
    strained = true;
    pace.restart(load.now(), load.position(), load.progress());
    longPace.restart(load.now(), load.position(), load.progress());
  }

  private void takeBack(Load load) {
    int own = Math.min(kept(load), affordable(load, pace, BUSY_SHARE_AIMED_AT));
    int more = Math.max(own, affordable(load, pace, AMPLE_BUSY_SHARE));
    if (longPace.measure(load.now(), load.position(), load.progress(), LONG_STRETCH_MICROS)) {
      more = Math.max(more, affordable(load, longPace, BUSY_SHARE));
    }
    if (more > capacity) {
      capacity = more;
      longPace.restart(load.now(), load.position(), load.progress());
    }
    shedding &= capacity < load.acting();
    leastPaceToShed = 0;
  }

  /** It errs low, since the cost of reading does not grow with the partitions. */
  private int affordable(Load load, Pace measured, double busyShare) {
    double factor = busyShare / Math.max(0.01, measured.busyShare());
    return (int) Math.min(Keys.PARTITIONS, Math.ceil(Math.max(1, working(load)) * factor));
  }

  private long skip(Load load, long time) {
    if (shedding && capacity <= Math.max(1, load.acting() / 4)) {
      giveUpShedding();
    }
    leastPaceToShed = Math.max(leastPaceToShed, SHEDDING_SURELY_HELPS_PACE);
    strained = true;
    skipping = true;
    hurriedUntil = time + HURRY_AHEAD_MICROS;
    pace.restart(load.now(), time, time);
    return time;
  }

  /** If time is lost anyway, checking all keys in the rest settles more than checking a few. */
  private void giveUpShedding() {
    shedding = false;
    leastPaceToShed = 1;
  }
}

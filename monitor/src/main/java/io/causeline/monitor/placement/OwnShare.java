package io.causeline.monitor.placement;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets this monitor's share of the checking by its measured speed. Every verdict waits for every
 * worker, so one that cannot keep up, while the others have room, takes less. It takes more again
 * when it has had room for a while. See journal/decisions/shares-by-speed.md.
 *
 * <p>Under load, a restore, a collection or a compilation saturates a sound monitor for a moment,
 * and moving a partition costs as much as judging it for seconds. So no single reading moves any.
 */
public final class OwnShare {
  private static final Logger LOG = LoggerFactory.getLogger(OwnShare.class);

  /** A monitor that joins busy ones may be cold, and then its work costs several times as much. */
  private static final int JOINING_PARTS = Share.PARTS / 3;

  /** Others that are no busier than this could do all its work with ease. */
  private static final int LIGHT_PERCENT = 15;

  /** Monitors of one speed differ by this much. */
  private static final int NOISE_PERCENT = 20;

  /** It is slow once it has worked so much longer than the others, beyond the noise. */
  private static final long EXCESS_MICROS_MAX = Timing.RETRY * 6 / 10;

  /** A lowered share is meant to keep it at most this busy, and a raised one less. */
  private static final int LOWERED_PERCENT = 80;

  private static final int RAISED_PERCENT = 60;

  /** One that would be busier than that, or that has been slow, is raised by so much at most. */
  private static final int STEP_PARTS_MAX = 2;

  /**
   * After a start or a takeover, monitors restore, link again and compile, each at its own moments.
   * For so long, only one beside idle others counts as slow.
   */
  private static final long REGROUPING_MICROS = 3 * Timing.PROMISE;

  /** That ends sooner, once it has had real work for this long, and checking has kept up. */
  private static final long SETTLED_MICROS = Timing.OVERLOADED;

  /** How far back readings count, for a share that is lowered and for one that is raised. */
  private static final long LOWERED_OVER_MICROS = Timing.RETRY;

  private static final long RAISED_OVER_MICROS = 6 * Timing.RETRY;

  /** A share is kept this long before it is raised. After a few vain tries that doubles. */
  private static final long KEPT_MICROS = 2 * Timing.RETRY;

  private static final int QUICK_TRIES = 3;
  private static final int DOUBLINGS_MAX = 8;

  /** A try was in vain if the share is lowered this soon after it. */
  private static final long TRIED_MICROS = 3 * Timing.PROMISE;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private record Reading(long at, Load own, int othersPercent) {}

  /** Those that tell of the present share. */
  private final ArrayDeque<Reading> readings = new ArrayDeque<>();

  private Share share = Share.FULL;
  private long excessMicros;
  private long loweredAt = NEVER;
  private long raisedAt = NEVER;
  private int vainTries;
  private int otherWorkers = -1;
  private long regroupedAt;
  private long allStartedAt = NEVER;
  private long unsettledAt;
  private boolean hasSettled;

  /** How busy the others were when checking was last in time. */
  private int othersPercentInTime;

  public Share get() {
    return share;
  }

  /** Says that the other monitors are starting too, and so are no warmer than this one. */
  public void allAreStarting(long now) {
    allStartedAt = now;
  }

  /** Call it while this monitor is no worker. */
  public void standBy(List<MonitorState> workers, boolean isIdle, long now) {
    boolean areBusy =
        !isIdle
            && !workers.isEmpty()
            && median(sorted(workers, it -> it.load().percent())) > LIGHT_PERCENT;
    share =
        Share.of(areBusy && now - allStartedAt > REGROUPING_MICROS ? JOINING_PARTS : Share.PARTS);
    raisedAt = now;
    forgetReadings();
  }

  /**
   * Call it while this monitor is a worker.
   *
   * @param workers the other workers that are heard
   * @param isLate whether checking is behind, other than by waiting for nodes
   * @param nextSlice the first slice that nobody has asked for yet
   * @param now on the monotonic clock
   */
  public void follow(
      Load own, List<MonitorState> workers, boolean isLate, long nextSlice, long now) {
    regroupedAt = workers.size() == otherWorkers ? regroupedAt : now;
    otherWorkers = workers.size();
    if (share.parts() < Share.PARTS
        && workers.stream().allMatch(it -> it.share().parts() < Share.PARTS)) {
      // Shares only compare speeds. If all are lowered, it is the load that is too much.
      vainTries = 0;
      regroupedAt = now;
      change(Share.PARTS, nextSlice);
    }
    boolean isSettling = !isLate && regroupedAt != now && own.percent() > LIGHT_PERCENT;
    unsettledAt = isSettling ? unsettledAt : now;
    hasSettled = regroupedAt != now && (hasSettled || now - unsettledAt >= SETTLED_MICROS);
    if (now - loweredAt < Load.WINDOW_MICROS) {
      return;
    }
    int others = median(sorted(workers, it -> it.load().percent()));
    int[] alike = sorted(workers, it -> percentWith(share.parts(), it));
    othersPercentInTime = isLate ? othersPercentInTime : others;
    // Busy monitors that wait for this one look idle too.
    boolean areIdle =
        alike[(alike.length - 1) / 2] <= LIGHT_PERCENT && othersPercentInTime <= 2 * LIGHT_PERCENT;
    int compared = areIdle ? alike[(alike.length - 1) / 2] : median(alike);
    boolean counts = areIdle || hasSettled || now - regroupedAt >= REGROUPING_MICROS;
    long passed =
        readings.isEmpty() ? 0 : Math.min(Timing.QUICK_RETRY, now - readings.getLast().at);
    long excess = passed * (own.percent() - compared - NOISE_PERCENT) / 100;
    // Others that cannot keep pace themselves pay that much more for each partition that moves.
    int need = areIdle ? 0 : median(sorted(workers, it -> it.load().need()));
    long excessMax = EXCESS_MICROS_MAX * Math.max(100, need) / 100;
    excessMicros = counts ? Math.max(0, Math.min(excessMax, excessMicros + excess)) : 0;
    readings.add(new Reading(now, own, others));
    readings.removeIf(it -> now - it.at > RAISED_OVER_MICROS);
    if (excessMicros == excessMax && isLate) {
      lower(areIdle, nextSlice, now);
    } else if (share.parts() < Share.PARTS
        && now - Math.max(loweredAt, raisedAt) >= kept(isLate, others)) {
      raise(nextSlice, now);
    }
  }

  /** Beside idle monitors, taking too little costs nothing. Beside others it halves at most. */
  private void lower(boolean othersAreIdle, long nextSlice, long now) {
    int parts = share.parts();
    long since = othersAreIdle ? now : now - LOWERED_OVER_MICROS;
    int need = mean(since, it -> it.own.need());
    if (need >= Load.SATURATED_PERCENT && parts > 0) {
      vainTries = now - raisedAt > TRIED_MICROS ? 0 : vainTries + (raisedAt > loweredAt ? 1 : 0);
      loweredAt = now;
      int carried = parts * LOWERED_PERCENT / need;
      int others = mean(since, it -> it.othersPercent) + NOISE_PERCENT;
      int even = parts * others / mean(since, it -> it.own.percent());
      int fitting = Math.min(carried, even);
      // With any share at all, it is still asked for the slices that it was given earlier.
      int besideIdle = fitting < JOINING_PARTS ? 0 : fitting;
      change(othersAreIdle ? besideIdle : Math.max(parts / 2, fitting), nextSlice);
    }
  }

  /** Beside saturated monitors even a slow one helps, however often it has tried. */
  private long kept(boolean isLate, int othersPercent) {
    int tries = othersPercent >= Load.SATURATED_PERCENT ? 0 : vainTries;
    int doublings = Math.max(0, Math.min(DOUBLINGS_MAX, tries - QUICK_TRIES + 1));
    long least = isLate ? RAISED_OVER_MICROS : isWary(othersPercent) ? 2 * KEPT_MICROS : 0;
    return Math.max(KEPT_MICROS << doublings, least);
  }

  /**
   * Whether it must come back slowly. New work takes seconds to arrive and to show in the load, and
   * among busy monitors a wrong move is dear.
   */
  private boolean isWary(int othersPercent) {
    return loweredAt != NEVER && Math.max(othersPercent, othersPercentInTime) > 2 * LIGHT_PERCENT;
  }

  private void raise(long nextSlice, long now) {
    int parts = share.parts();
    int percent = mean(NEVER, it -> it.own.percent());
    int carried = parts * RAISED_PERCENT / mean(NEVER, it -> it.own.need());
    // With no margin and no limit, a lull would raise it until it is the one that all wait for.
    int even = parts * (mean(NEVER, it -> it.othersPercent) - NOISE_PERCENT / 2) / percent;
    even = Math.min(even, parts + STEP_PARTS_MAX);
    if (isWary(mean(NEVER, it -> it.othersPercent))) {
      carried = Math.min(carried, parts + STEP_PARTS_MAX);
    }
    // With no share there is nothing to measure, so it has to try.
    boolean hasRoom = readings.getLast().own.percent() < RAISED_PERCENT;
    int tried = parts == 0 && hasRoom ? JOINING_PARTS : 0;
    int fitting = Math.min(Share.PARTS, Math.max(tried, Math.max(carried, even)));
    if (fitting > parts) {
      vainTries = now - loweredAt > TRIED_MICROS && parts > 0 ? 0 : vainTries;
      raisedAt = now;
      change(fitting, nextSlice);
    }
  }

  private void change(int parts, long nextSlice) {
    LOG.info("this monitor now takes {}% of an even share", 100 * parts / Share.PARTS);
    share = share.then(nextSlice, parts);
    forgetReadings();
  }

  private void forgetReadings() {
    readings.clear();
    excessMicros = 0;
  }

  /** It is at least 1. */
  private int mean(long since, ToIntFunction<Reading> figure) {
    return (int)
        Math.max(
            1, readings.stream().filter(it -> it.at >= since).mapToInt(figure).average().orElse(0));
  }

  /** One that has less work is not faster for being less busy. */
  private static int percentWith(int parts, MonitorState other) {
    return other.load().percent() * Math.max(parts, other.share().parts()) / other.share().parts();
  }

  private static int median(int[] sorted) {
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  /** Of those that have any share. With none, nobody has room. */
  private static int[] sorted(List<MonitorState> workers, ToIntFunction<MonitorState> percent) {
    int[] all =
        workers.stream().filter(it -> it.share().parts() > 0).mapToInt(percent).sorted().toArray();
    return all.length == 0 ? new int[] {100} : all;
  }
}

package io.causeline.monitor.placement;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.Share;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets this monitor's share of the checking by its measured speed. Every verdict waits for every
 * worker, so one that cannot keep up, while the others can, takes less at once. It takes more again
 * when it has had room for a while. See journal/decisions/shares-by-speed.md.
 */
public final class OwnShare {
  private static final Logger LOG = LoggerFactory.getLogger(OwnShare.class);

  /** A monitor that joins busy ones may be cold, and then its work costs several times as much. */
  private static final int JOINING_PARTS = Share.PARTS / 3;

  /** Beside monitors that are no busier than this, even a cold one can do as much. */
  private static final int LIGHT_PERCENT = 15;

  /** A lowered share is meant to keep it this busy, unless its speed calls for more. */
  private static final int LOWERED_PERCENT = 70;

  /** The same for a raised one. Between the two, nothing moves. */
  private static final int RAISED_PERCENT = 60;

  /** A share is too large if it is so many times what the monitor's speed calls for. */
  private static final double SLOWER = 1.4;

  /** A load tells of a change only once all of it was measured afterwards. */
  private static final long MEASURED_MICROS = Load.WINDOW_MICROS;

  /** It takes more after this long with room. After a few vain tries that doubles each time. */
  private static final long ROOM_MICROS = 2 * Timing.RETRY;

  private static final int QUICK_TRIES = 3;
  private static final int DOUBLINGS_MAX = 8;

  /** A try was in vain if the share is lowered this soon after it. */
  private static final long TRIED_MICROS = 3 * Timing.PROMISE;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private Share share = Share.FULL;
  private long loweredAt = NEVER;
  private long raisedAt = NEVER;
  private int vainTries;

  /** Since when it could have taken more, and how much at the least. */
  private long roomSince;

  private int roomFor;

  public Share get() {
    return share;
  }

  /** Call it while this monitor is no worker. */
  public void standBy(List<MonitorState> workers, long now) {
    share = Share.of(median(workers, Load::percent) > LIGHT_PERCENT ? JOINING_PARTS : Share.PARTS);
    noteNoRoom(now);
  }

  /**
   * Call it while this monitor is a worker.
   *
   * @param others the other workers that are heard
   * @param isLate whether its partitions are behind, other than by waiting for nodes
   * @param nextSlice the first slice that nobody has asked for yet
   * @param now on the monotonic clock
   */
  public void follow(
      Load own, List<MonitorState> others, boolean isLate, long nextSlice, long now) {
    int parts = share.parts();
    double fair = Share.PARTS * speed(own, others);
    boolean holdsUp = isLate && own.isSaturated() && own.need() >= Load.SATURATED_PERCENT;
    if (holdsUp && parts > SLOWER * fair && now - loweredAt >= MEASURED_MICROS) {
      vainTries = now - raisedAt > TRIED_MICROS ? 0 : vainTries + (raisedAt > loweredAt ? 1 : 0);
      loweredAt = now;
      change(Math.max((int) fair, parts * LOWERED_PERCENT / own.need()), nextSlice, now);
      return;
    }
    int fitting = fitting(own, fair);
    if (fitting <= parts) {
      noteNoRoom(now);
      return;
    }
    roomFor = Math.min(roomFor, fitting);
    int doublings = Math.max(0, Math.min(DOUBLINGS_MAX, vainTries - QUICK_TRIES + 1));
    if (now - roomSince >= ROOM_MICROS << doublings) {
      vainTries = now - loweredAt > TRIED_MICROS && parts > 0 ? 0 : vainTries;
      raisedAt = now;
      change(roomFor, nextSlice, now);
    }
  }

  /** Its speed in its busier half, as a multiple of the others'. Alone, it has all the work. */
  private static double speed(Load own, List<MonitorState> others) {
    long cost = own.cost(own.isByLinking());
    boolean isAlone = others.stream().allMatch(it -> it.share().parts() == 0);
    return isAlone || cost == 0 ? 1 : (double) median(others, it -> it.cost(own.isByLinking())) / cost;
  }

  /** The parts that its load or its speed suggests. With none, it has to try some. */
  private int fitting(Load own, double fair) {
    if (share.parts() == 0) {
      return own.percent() < RAISED_PERCENT ? JOINING_PARTS : 0;
    }
    int carried = share.parts() * RAISED_PERCENT / Math.max(1, own.percent());
    // Speeds are rough, so one that is nearly the others' counts as theirs.
    return Math.min(Share.PARTS, Math.max(carried, fair * SLOWER >= Share.PARTS ? Share.PARTS : (int) fair));
  }

  private void change(int parts, long nextSlice, long now) {
    LOG.info("this monitor now takes {}% of an even share", 100 * parts / Share.PARTS);
    share = share.then(nextSlice, parts);
    noteNoRoom(now);
  }

  private void noteNoRoom(long now) {
    roomSince = now;
    roomFor = Share.PARTS;
  }

  /** Of those that have any work. */
  private static long median(List<MonitorState> workers, ToLongFunction<Load> figure) {
    long[] all =
        workers.stream()
            .filter(it -> it.share().parts() > 0)
            .map(MonitorState::load)
            .mapToLong(figure)
            .sorted()
            .toArray();
    return all.length == 0 ? 0 : all[all.length / 2];
  }
}

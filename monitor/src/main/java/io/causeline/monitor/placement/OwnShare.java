package io.causeline.monitor.placement;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.Share;
import java.util.List;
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

  /** Others that are no busier than this could do all its work with ease, cold or not. */
  private static final int LIGHT_PERCENT = 15;

  /** Others that are busier than this have no room for its work. */
  private static final int ROOM_PERCENT = 65;

  /** A lowered share is meant to keep it this busy. */
  private static final int LOWERED_PERCENT = 80;

  /** A raised one is meant to keep it this busy, or this far below the others. */
  private static final int RAISED_PERCENT = 60;

  private static final int BELOW_OTHERS_PERCENT = 15;

  /**
   * Under load, a restore, a collection or a compilation saturates a sound monitor for a moment,
   * and moving a partition costs as much as judging it for seconds.
   */
  private static final long SLOW_MICROS = Timing.RETRY * 3 / 2;

  /** It takes more after this long with room. After a few vain tries that doubles each time. */
  private static final long ROOM_MICROS = 2 * Timing.RETRY;

  private static final int QUICK_TRIES = 3;
  private static final int DOUBLINGS_MAX = 8;

  /** A try was in vain if the share is lowered this soon after it. */
  private static final long TRIED_MICROS = 3 * Timing.PROMISE;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private Share share = Share.FULL;
  private long keptUpAt;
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
  public void standBy(List<MonitorState> workers, boolean isIdle, long now) {
    share = Share.of(!isIdle && !workers.isEmpty() && medianPercent(workers) > LIGHT_PERCENT ? JOINING_PARTS : Share.PARTS);
    keptUpAt = now;
    noteNoRoom(now);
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
    int parts = share.parts();
    int others = medianPercent(workers);
    // A load tells of the present share only once all of it was measured since the last change.
    boolean holdsUp =
        parts > 0 && own.isSaturated() && others <= ROOM_PERCENT && now - loweredAt >= Load.WINDOW_MICROS;
    keptUpAt = holdsUp ? keptUpAt : now;
    if (holdsUp && isLate && (others <= LIGHT_PERCENT || now - keptUpAt >= SLOW_MICROS)) {
      vainTries = now - raisedAt > TRIED_MICROS ? 0 : vainTries + (raisedAt > loweredAt ? 1 : 0);
      loweredAt = now;
      change(parts * LOWERED_PERCENT / own.need(), nextSlice, now);
      return;
    }
    int fitting = fitting(own, Math.max(RAISED_PERCENT, others - BELOW_OTHERS_PERCENT));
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

  /** The parts that would keep it so busy. With none, it has to try some. */
  private int fitting(Load own, int percent) {
    if (share.parts() == 0) {
      return own.percent() < percent ? JOINING_PARTS : 0;
    }
    return Math.min(Share.PARTS, share.parts() * percent / Math.max(1, own.percent()));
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

  /** Of those that have any share. With none, nobody has room. */
  private static int medianPercent(List<MonitorState> workers) {
    int[] all =
        workers.stream()
            .filter(it -> it.share().parts() > 0)
            .mapToInt(it -> it.load().percent())
            .sorted()
            .toArray();
    return all.length == 0 ? 100 : all[all.length / 2];
  }
}

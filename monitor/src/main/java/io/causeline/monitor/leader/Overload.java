package io.causeline.monitor.leader;

import io.causeline.engine.owner.StoredGaps;
import io.causeline.ledger.OverloadGap;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.MonitorState;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells from the heartbeats whether the monitors are overloaded, and so how soon the leader must
 * open a gap. Every monitor follows this, so that a new leader knows it at once.
 */
public final class Overload {
  /** A stall of the ledger or the disks is likely to come again within this time. */
  private static final long REMEMBERED_MICROS = 2 * Timing.PROMISE;

  /** After waiting for a node, monitors are saturated for a moment by what has piled up. */
  private static final long BRIEF_MICROS = Timing.AGENT_RESENDS;

  private final LagTrend lagTrend = new LagTrend();
  private long saturatedSince;
  private long saturatedAt;
  private long ledgerWasSlowAt;
  private long takeoverAt;
  private long disksStalledAt;
  private boolean farBehind;
  private boolean followsOutage;
  private long lagMax = Long.MAX_VALUE;

  /**
   * Call it often. {@code now} is cluster time.
   *
   * @param live the members that are live, this one among them
   * @param starvedAt when this monitor last lacked processor time
   */
  public void follow(
      View view, Map<String, MonitorState> live, long now, long sinceOutage, long starvedAt) {
    List<MonitorState> workers =
        view.workers().stream().map(live::get).filter(Objects::nonNull).toList();
    // What an outage has made late already gets the usual time from its end.
    farBehind =
        sinceOutage >= Timing.OVERLOADED
            && live.values().stream().anyMatch(it -> it.judging().isFarBehind());
    boolean outageEnds = sinceOutage > 0 && sinceOutage < Timing.RETRY && !view.isUnderOpenGap();
    followsOutage =
        (followsOutage || outageEnds)
            && now - view.overallCheckedThrough() >= OverloadGap.CAUGHT_UP_MICROS;
    // A backlog from an outage is late already. But a ledger that overload has brought to a
    // standstill leaves the workers idle, so their saturation is remembered.
    boolean saturated =
        2 * workers.stream().filter(MonitorState::isSaturated).count() > view.workers().size();
    if (saturated && sinceOutage >= Timing.OVERDUE) {
      saturatedSince = now - saturatedAt > Timing.GIVING_WAY ? now : saturatedSince;
      saturatedAt = now;
    }
    boolean overloaded = farBehind || now - saturatedAt < Timing.OVERLOADED;
    if (workers.size() < view.workers().size()
        || workers.stream().anyMatch(it -> it.judging().awaited() != 0)) {
      takeoverAt = now;
    } else if (overloaded && now - view.rosterTime() > Timing.RETRY) {
      ledgerWasSlowAt = now;
    }
    double growth = lagTrend.lagGrowth(now, workers.stream().map(MonitorState::judging).toList());
    // Two disks may fail at no cost.
    if (live.values().stream().filter(MonitorState::diskStalls).count()
        >= Math.min(MonitorState.COPIES, view.members().size() / 2 + 1)) {
      disksStalledAt = now;
    }
    if (now - disksStalledAt < REMEMBERED_MICROS) {
      lagMax = Timing.OVERDUE_WHILE_DISKS_STALL;
    } else if (!overloaded) {
      lagMax = Long.MAX_VALUE;
    } else if (farBehind) {
      lagMax = Timing.OVERDUE_WHILE_FALLING_BEHIND;
    } else {
      boolean lasts = saturatedAt - saturatedSince >= BRIEF_MICROS;
      boolean slow = now - Math.max(lasts ? starvedAt : 0, ledgerWasSlowAt) < REMEMBERED_MICROS;
      // In a takeover the lag grows for some seconds, and then falls.
      double lasting = !lasts || now - takeoverAt < Timing.PROMISE ? 0 : Math.min(1, growth);
      lagMax =
          Math.min(slow ? Timing.OVERDUE_WHILE_STARVED : Timing.OVERLOADED, lagBeforeOverload(lasting));
    }
  }

  /** The lag from which overload is no further away than the longest election that is allowed for. */
  private static long lagBeforeOverload(double growth) {
    long election = Timing.PROMISE - Timing.OVERDUE_WHILE_FALLING_BEHIND;
    return Math.max(
        Timing.OVERDUE_WHILE_FALLING_BEHIND, Timing.OVERLOADED - (long) (growth * (double) election));
  }

  boolean isFarBehind() {
    return farBehind;
  }

  /** Why checking is behind, in the words of the open gap. */
  String reason() {
    return followsOutage ? StoredGaps.AFTER_OUTAGE : StoredGaps.OVERLOADED;
  }

  /** The age of {@code checkedThrough} at which the open gap is due. */
  long lagMax() {
    return lagMax;
  }
}

package io.causeline.ledger;

import io.causeline.report.Outage;
import io.causeline.wire.Stamp;

/**
 * One unbroken history of a cluster. A recovery that may have lost entries begins a new one, since
 * the nodes' ids, the rules' versions and all that was made under them may be unknown to it.
 *
 * @param generation that of the recovery; 0 if there has been none
 * @param lostThrough the end of the time that the recovery lost, in microseconds of cluster time
 * @param lostFrom its start; 0 before format 11
 * @param lastKeptNode the last id that had been given out by then
 */
public record Lineage(long generation, long lostThrough, long lostFrom, int lastKeptNode) {
  public static final Lineage FIRST = new Lineage(0, 0, 0, 0);

  /** How many node ids and rule numbers a lost part of the log is taken to have used. */
  public static final int LOST_IDS = 10_000;

  /**
   * How many further ids a recovery leaves out. The same backup may be restored again, and reports'
   * ids rest on those of nodes. A generation follows the wall clock, so this moves on by ten ids a
   * second, within a sixteenth of those that are left.
   */
  public static int idsSkippedBy(long generation, int lastNode) {
    return (int) (generation / 100 % Math.max(1, (Stamp.NODE_MAX - lastNode) / 16));
  }

  /** Whether a node of the lost time may have this id, and its records may still be checked. */
  public boolean mayTakeBack(int node, long now) {
    return lostFrom != 0
        && node > lastKeptNode
        && node <= lastKeptNode + LOST_IDS
        && now - lostThrough < Outage.SALVAGED_MICROS;
  }

  /** In place of its run, for a node that is listed only because a peer has named it. */
  public static String runOfStandIn(int node) {
    return "stand-in-" + node;
  }

  /** What stands for the lost time of joining of a node that is taken back. */
  public long earliestSalvaged() {
    return Math.max(lostFrom, lostThrough - Outage.SALVAGED_MICROS);
  }

  public Lineage lostThrough(long time) {
    return new Lineage(generation, time, lostFrom, lastKeptNode);
  }
}

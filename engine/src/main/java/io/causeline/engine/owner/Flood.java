package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.Limits;
import java.util.List;

/**
 * The rule for a flood of violations. A monitor begins no more chains than it can soon store, and
 * until then lets the slices wait. Once that has made it late, the flooding clauses give way. What
 * they have put off is judged again when it is well in time.
 */
final class Flood {
  /** Once it is this late, it must still finish and store the chains that it has begun. */
  private static final long LAG_MAX = Timing.OVERLOADED * 2 / 5;

  private final Limits limits;
  private int room = Integer.MAX_VALUE;
  private boolean holdsBack;

  Flood(Limits limits) {
    this.limits = limits;
  }

  void storeHasRoomFor(int reports) {
    room = reports;
  }

  /** Call it before each turn. */
  void review(List<Partition> all, long now) {
    long waiting = 0;
    long judged = now;
    for (Partition partition : all) {
      waiting += partition.pass.waitingKeys();
      judged = Math.min(judged, partition.pass.judgedThrough());
    }
    boolean inTime = now - judged <= LAG_MAX;
    limits.hasTimeToSpare(inTime);
    limits.allowRetries(now - judged <= LAG_MAX / 2 ? (int) (room - waiting) : 0);
    holdsBack = inTime && waiting > room && limits.isAnyFlooding(judged);
  }

  boolean holdsSlicesBack() {
    return holdsBack;
  }

  /** A late pass has no allowance, so only this keeps its reports from holding up the present's. */
  boolean leavesRoomForLatePasses() {
    return room > 0;
  }
}

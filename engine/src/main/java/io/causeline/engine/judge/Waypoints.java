package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.state.Row;
import io.causeline.wire.Stamp;

/**
 * Witnesses lead from parent to parent, and a parent may be another rule's event that is no longer
 * needed. Such cells are kept for a moment, but only behind the events of a clause that has often
 * missed them, since they make rows longer. See journal/many-rules.md.
 */
final class Waypoints {
  /** In one second and one monitor. */
  private static final int MISSES_TOLERATED = 20;

  private static final long SECOND = 1_000_000;
  private static final long KEPT_AFTER_MISSES = 30 * Timing.PROMISE;
  private static final long PATH_MICROS_MAX = 3 * SECOND;
  private static final int CELLS_MAX = 48;

  private final Key key;
  private long reviewedSecond;
  private boolean anyKept;

  Waypoints(Key key) {
    this.key = key;
  }

  /** Notes that only a question showed the order of two cells. Threads may lose a count. */
  static void noteSearched(Key key, Check check, int a, int b) {
    if (key.row.clock(b) - key.row.clock(a) > PATH_MICROS_MAX || !lacksAncestor(key.row, b)) {
      return;
    }
    Slot earlier = check.relation.forward() ? check.trigger : check.target;
    long second = key.moment.frontier() / SECOND;
    earlier.waypointsMissed = earlier.waypointsMissedIn == second ? earlier.waypointsMissed + 1 : 1;
    earlier.waypointsMissedIn = second;
    if (earlier.waypointsMissed > MISSES_TOLERATED) {
      earlier.keepsWaypointsUntil = key.moment.frontier() + KEPT_AFTER_MISSES;
    }
  }

  private static boolean lacksAncestor(Row row, int cell) {
    int at = cell;
    for (int left = CELLS_MAX;
        left > 0 && at != Row.NO_CELL && row.words[at + Cell.PARENT] != Stamp.NONE;
        left--) {
      at = row.find(row.words[at + Cell.PARENT]);
    }
    return at == Row.NO_CELL;
  }

  /** Call it when the row's uses have been dropped, and before it is compacted. */
  void keep() {
    long now = key.moment.frontier();
    if (now / SECOND != reviewedSecond) {
      reviewedSecond = now / SECOND;
      anyKept = key.plan.slots().stream().anyMatch(slot -> slot.keepsWaypointsUntil > now);
    }
    Row row = key.row;
    for (int use = 0; anyKept && row.cellCount <= CELLS_MAX && use < row.useCount; use++) {
      long clock = row.clock(row.cellOf(use));
      if (row.slot(use) != 0
          && clock > now - PATH_MICROS_MAX
          && key.slot(use).keepsWaypointsUntil > now) {
        row.keepCellsFrom(clock);
      }
    }
  }
}

package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;

/**
 * Keeps the cells that no rule needs any more, but that witnesses lead through. An {@link
 * Cell#EFFECT} stays for as long as its event does. Other rules' events make rows longer, so they
 * stay only while hops are slow or a clause has often missed them, and only while their path grows.
 * See journal/decisions/witnesses-on-demand.md.
 */
final class Waypoints {
  private static final long SECOND = 1_000_000;

  /** No cell names a parent that is much older than this. */
  private static final long PAUSE_MAX = 3 * SECOND / 2;

  private static final long SLOW_PAUSE_MAX = 6 * SECOND;

  private static final long PATH_MICROS_MAX = Timing.PROMISE;

  /** A row with more keeps none. */
  static final int CELLS_MAX = 96;

  private static final int VISITS_TOLD_TOGETHER = 256;

  private final Key key;
  private final Row row;
  private int untoldVisits;
  private long reviewedSecond;

  /** By cell: the {@link #mark} of the last row in which it had a use. */
  private long[] marks = new long[0];

  private long mark;

  /** By slot: whether paths from its events are kept. It is empty if none are. */
  private boolean[] keepsPaths = new boolean[0];

  /** The same while hops are slow, when a parent would be gone before its child has come. */
  private boolean[] needsOrder = new boolean[0];

  Waypoints(Key key) {
    this.key = key;
    row = key.row;
  }

  /**
   * Call it when the row's uses have been dropped, and before it is compacted. Returns when to call
   * it again.
   */
  long keep() {
    long now = key.moment.frontier();
    review(now);
    boolean hopsAreSlow = now < key.scope.slowHopsUntil;
    boolean[] bySlot = hopsAreSlow ? needsOrder : keepsPaths;
    if (bySlot.length == 0 && !row.hasUnusedCell()) {
      return Rows.NEVER;
    }
    long first = row.cellCount > CELLS_MAX ? Rows.NEVER : markUsedCells(bySlot);
    long from = Math.max(first, now - PATH_MICROS_MAX);
    if (from == Rows.NEVER && !row.hasUnusedCell()) {
      return Rows.NEVER;
    }
    long until = row.latestClock() + (hopsAreSlow ? SLOW_PAUSE_MAX : PAUSE_MAX);
    boolean keepsPath = false;
    for (int number = 0; number < row.cellCount; number++) {
      int cell = row.cellAt(number);
      boolean kept = row.cellCount <= CELLS_MAX && !isUsed(cell) && !row.is(cell, Cell.UNDECIDED);
      if (row.is(cell, Cell.EFFECT)) {
        kept = kept && isUsed(row.find(row.words[cell + Cell.PARENT]));
      } else {
        kept &= row.clock(cell) >= from && now < until;
        keepsPath |= kept;
      }
      row.set(cell, Cell.KEPT, kept);
    }
    return keepsPath ? until : Rows.NEVER;
  }

  private void review(long now) {
    if (++untoldVisits == VISITS_TOLD_TOGETHER) {
      untoldVisits = 0;
      key.misses.addVisits(VISITS_TOLD_TOGETHER);
    }
    if (now / SECOND != reviewedSecond) {
      reviewedSecond = now / SECOND;
      boolean[] bySlot = new boolean[key.plan.slots().size() + 1];
      needsOrder = new boolean[bySlot.length];
      boolean any = false;
      for (Slot slot : key.plan.slots()) {
        bySlot[slot.id] = slot.check != null && key.misses.needsLongPaths(slot.check, now);
        needsOrder[slot.id] = slot.needsOrder() || slot.needsFirstReceive;
        any |= bySlot[slot.id];
      }
      keepsPaths = any ? bySlot : new boolean[0];
    }
  }

  /** Returns the clock of the first event whose paths are kept. */
  private long markUsedCells(boolean[] bySlot) {
    mark++;
    marks = marks.length < row.length ? new long[2 * row.length] : marks;
    long first = Rows.NEVER;
    for (int use = 0; use != row.useCount; use++) {
      int slot = row.slot(use);
      if (slot != 0) {
        int cell = row.cellOf(use);
        marks[cell] = mark;
        first = slot < bySlot.length && bySlot[slot] ? Math.min(first, row.clock(cell)) : first;
      }
    }
    return first;
  }

  private boolean isUsed(int cell) {
    return cell != Row.NO_CELL && marks[cell] == mark;
  }
}

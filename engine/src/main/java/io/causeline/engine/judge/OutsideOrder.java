package io.causeline.engine.judge;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.state.Row;
import io.causeline.rules.Relation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntToLongFunction;

/**
 * Whether an order that is not recorded, as through a table or a lock, could undo one violation.
 * Any step may read a table, so the clocks alone rule that out. But a root in between is a sign of
 * it, and only that keeps a report from paging.
 */
final class OutsideOrder {
  private static final int TRIED_OF_A_BUSY_KEY = 64;

  /** Whether an order from one cell's event to another's could have entered from outside. */
  private interface Entry {
    boolean liesBetween(int earlier, int later);
  }

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final Trial trial;
  private final Ruling ruling;
  private final IntArrayList shown;
  private final Relation relation;

  /** {@code shown} are the cells that the report names as its matches. */
  OutsideOrder(Key key, Orders orders, Trial trial, Ruling ruling, IntArrayList shown) {
    this.key = key;
    this.orders = orders;
    this.trial = trial;
    this.ruling = ruling;
    this.shown = shown;
    row = key.row;
    relation = trial.check.relation;
  }

  /** {@code latestRoot} gives the clock of the latest root among a cell's causes. */
  boolean mayEnterAtRoot(IntToLongFunction latestRoot) {
    return mayUndo(
        matches(0, latestRoot.applyAsLong(trial.cell) - 1),
        0,
        (earlier, later) -> row.clock(earlier) < latestRoot.applyAsLong(later));
  }

  boolean mayEnterAnywhere() {
    IntArrayList matches = matches(trial.from - trial.skew, trial.clock + trial.skew);
    boolean hasUntried = relation.backward() && matches.size() >= TRIED_OF_A_BUSY_KEY;
    return hasUntried
        || relation == Relation.CONCURRENT_WITH
        || mayUndo(
            matches,
            trial.skew,
            (earlier, later) ->
                (later == trial.cell || row.clock(later) <= ruling.settledAt + trial.skew)
                    && !orders.isLaterByClocks(trial, earlier, later));
  }

  private boolean forbidsAnOrder() {
    return trial.check.clause.negated() && relation != Relation.CONCURRENT_WITH;
  }

  /** The matches to try. Those of a backward clause lie between two clocks. */
  private IntArrayList matches(long earliest, long latest) {
    BusyKeyIndex busyIndex = key.busyIndex(trial.check);
    if (forbidsAnOrder()) {
      return IntArrayList.of();
    } else if (!relation.backward()) {
      return shown;
    } else if (busyIndex != null) {
      return busyIndex.nearest(trial, latest, TRIED_OF_A_BUSY_KEY, earliest, latest, cell -> false);
    }
    IntArrayList cells = Evidence.matching(key, trial, ruling.settledAt);
    cells.removeIf((int cell) -> row.clock(cell) < earliest || row.clock(cell) > latest);
    return cells;
  }

  private boolean mayUndo(IntArrayList matches, long skew, Entry entry) {
    if (forbidsAnOrder()) {
      return mayInterrupt(skew, entry);
    }
    for (int match : matches) {
      if ((!relation.forward() && mayOrder(match, trial.cell, entry))
          || (!relation.backward() && mayOrder(trial.cell, match, entry))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayOrder(int earlier, int later, Entry entry) {
    return entry.liesBetween(earlier, later) && !isOrdered(earlier, later);
  }

  /** Whether an event of the {@code unless} could come to lie between. */
  private boolean mayInterrupt(long skew, Entry entry) {
    Slot unless = trial.check.unless;
    for (int at = 0; unless != null && at < ruling.counted.size(); at++) {
      int first = relation.backward() ? ruling.counted.getInt(at) : trial.cell;
      int last = relation.backward() ? trial.cell : ruling.counted.getInt(at);
      for (int use = 0; use < row.useCount; use++) {
        int cell = row.cellOf(use);
        if (key.isOf(use, unless)
            && cell != first
            && cell != last
            && row.clock(first) - skew <= row.clock(cell)
            && row.clock(cell) <= row.clock(last) + skew
            && key.matches(trial.check, use, ruling.countedWith.get(at)) == Answer.YES
            && (isOrdered(cell, last) || entry.liesBetween(cell, last))
            && (isOrdered(first, cell) || entry.liesBetween(first, cell))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isOrdered(int earlier, int later) {
    return orders.before(trial, earlier, later, null) == Answer.YES;
  }
}

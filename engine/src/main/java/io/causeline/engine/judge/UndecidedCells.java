package io.causeline.engine.judge;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Way;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Fate;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.wire.Role;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Gives a key's undecided cells their outcomes. A cell whose outcome is lost stays undecided. */
final class UndecidedCells {
  private UndecidedCells() {}

  /**
   * Returns when to call it again.
   *
   * @param dropping is told of each use that proves to be no event, just before it is dropped
   */
  static long settle(Key key, IntConsumer dropping) {
    Row row = key.row;
    long due = Rows.NEVER;
    key.hasUndecided = false;
    for (int number = 0; row.anyWas(Cell.UNDECIDED) && number < row.cellCount; number++) {
      int cell = row.cellAt(number);
      Fate fate = row.is(cell, Cell.UNDECIDED) ? key.coverage.fates().of(row.id(cell)) : null;
      if (fate != null && fate.isOpen()) {
        due = Math.min(due, OutcomeWait.nextLook(row.clock(cell), key.moment.frontier()));
      } else if (fate != null) {
        settle(key, cell, fate.role(), dropping);
      }
      key.hasUndecided |= row.is(cell, Cell.UNDECIDED);
    }
    return due;
  }

  private static void settle(Key key, int cell, @Nullable Role confirmed, IntConsumer dropping) {
    Row row = key.row;
    RecordType shipped = key.type(cell);
    if (confirmed != null) {
      row.words[cell] = Cell.withType(row.words[cell], shipped.confirmedAs(confirmed).number);
    }
    row.set(cell, Cell.UNDECIDED, false);
    row.set(cell, Cell.NEW, true);
    for (int use = 0; use < row.useCount; use++) {
      if (row.cellOf(use) == cell
          && row.slot(use) != 0
          && (confirmed == null || (shipped.role.provisional() && !stillFits(key, use)))) {
        dropping.accept(use);
        row.drop(use);
      }
    }
  }

  /** A slot that has retired has no routes, and its triggers must stay to get their gap. */
  private static boolean stillFits(Key key, int use) {
    int cell = key.row.cellOf(use);
    for (Way way : key.ways(cell, key.slot(use))) {
      Route route = way.route();
      @Nullable Object[] bindings = Route.unbound(route.slot.variables);
      if (way.bind(bindings) != Answer.NO
          && route.hasKey(bindings)
          && route.keyHash(bindings) == key.row.key) {
        return true;
      }
    }
    return key.slot(use).retired;
  }
}

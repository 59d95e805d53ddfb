package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Effects;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.wire.Stamp;

/**
 * Finds the first receive of a send that has come without one, and is kept for long. That witness
 * decides a correct flow at any age, and a checkpoint has it, whatever becomes of the archives.
 */
final class FirstReceives {
  /** By now most keys have ended, and no slice's owner will send the witness any more. */
  private static final long SOUGHT_AFTER = Timing.PROMISE;

  private FirstReceives() {}

  static boolean isLacking(Row row, int cell) {
    return row.is(cell, Cell.HAS_FIRST_RECEIVE)
        && row.words[cell + Cell.firstReceiveAt(row.words[cell])] == Stamp.NONE;
  }

  /** Returns when to call it again for this cell. It throws while it waits for an answer. */
  static long complete(Key key, int cell) {
    Row row = key.row;
    int at = cell + Cell.firstReceiveAt(row.words[cell]);
    if (!isLacking(row, cell)) {
      return Rows.NEVER;
    } else if (row.clock(cell) + SOUGHT_AFTER > key.moment.frontier()) {
      return row.clock(cell) + SOUGHT_AFTER;
    }
    Vertex receive =
        key.scope.untoldReceives.mayHave(row.id(cell), row.clock(cell))
            ? Effects.firstReceive(key.graph(), key.vertex(cell))
            : null;
    row.words[at] = receive == null ? Stamp.UNKNOWN : receive.id;
    row.words[at + 1] = receive == null ? 0 : receive.actor;
    return Rows.NEVER;
  }
}

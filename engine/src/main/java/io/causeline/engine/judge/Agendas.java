package io.causeline.engine.judge;

import io.causeline.engine.state.Row;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** One thread's {@link Agenda}s, by shape. */
final class Agendas {
  /** Longer rows are seldom alike. */
  private static final int USES_MAX = 96;

  /**
   * Making one costs more than a visit, so rules with endless shapes get only so many at a time.
   */
  private static final int SHAPES_MAX = 1024;

  private static final long KEPT_WHEN_FULL = 10_000_000;

  private final Key key;
  private final int usesMax;
  private final Long2ObjectOpenHashMap<Agenda> byShape = new Long2ObjectOpenHashMap<>();
  private int rulesVersion = -1;
  private long emptiedAt;

  Agendas(Key key, Limits limits) {
    this.key = key;
    usesMax = Math.min(USES_MAX, limits.crowd - 1);
  }

  /** For the row at hand. Null if that is unusual. */
  @Nullable Agenda find() {
    Row row = key.row;
    if (row.useCount > usesMax || key.hasWaited || key.hasUndecided || !row.notes.isEmpty()) {
      return null;
    }
    long frontier = key.moment.frontier();
    boolean isFull = byShape.size() == SHAPES_MAX;
    if (rulesVersion != key.plan.edition().version()
        || (isFull && frontier > emptiedAt + KEPT_WHEN_FULL)) {
      rulesVersion = key.plan.edition().version();
      emptiedAt = frontier;
      byShape.clear();
    }
    long shape = Agenda.shapeOf(row, frontier);
    Agenda agenda = byShape.get(shape);
    if (agenda == null && shape != 0 && !isFull) {
      agenda = new Agenda(key);
      byShape.put(shape, agenda);
    }
    return agenda;
  }
}

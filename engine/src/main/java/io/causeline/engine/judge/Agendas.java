package io.causeline.engine.judge;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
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

  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private final Key key;
  private final int usesMax;
  private final Long2ObjectOpenHashMap<Agenda> byShape = new Long2ObjectOpenHashMap<>();
  private final long[] shape = new long[USES_MAX];
  private int rulesVersion = -1;
  private long emptiedAt;

  Agendas(Key key, ClauseAllowances limits) {
    this.key = key;
    usesMax = Math.min(USES_MAX, limits.busyKeyEvents - 1);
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
    long hash = readShape(row, frontier);
    Agenda agenda = byShape.get(hash);
    if (agenda == null && hash != 0 && !isFull) {
      agenda = new Agenda(key, Arrays.copyOf(shape, row.useCount));
      byShape.put(hash, agenda);
    }
    return agenda != null
            && Arrays.equals(agenda.shape, 0, agenda.shape.length, shape, 0, row.useCount)
        ? agenda
        : null;
  }

  /** Returns a hash of it, or 0 if a use is unsure, watching or thinned. */
  private long readShape(Row row, long frontier) {
    long hash = MIXER;
    long any = 0;
    for (int use = 0, lastCell = 0; use < row.useCount; use++) {
      long word = row.use(use);
      int cell = row.cellOf(use);
      long isLate = (frontier - row.clock(cell)) & Long.MIN_VALUE;
      long beginsCell = (long) ((lastCell - cell) >>> 31) << Integer.SIZE;
      shape[use] =
          Use.slotAndState(word) | (row.words[cell] & Cell.NEW) | isLate >>> 16 | beginsCell;
      hash = Long.rotateLeft((hash ^ shape[use]) * MIXER, 29);
      any |= word;
      lastCell = cell;
    }
    return (any & (Use.UNSURE | Use.WATCHING)) == 0 ? hash : 0;
  }
}

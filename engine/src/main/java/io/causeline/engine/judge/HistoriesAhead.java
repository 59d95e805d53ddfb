package io.causeline.engine.judge;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.EndedHistories;

/**
 * Each start or end of a history is looked up among millions that have ended. This reads those
 * places for a whole slice in one short loop, so that their cache misses overlap.
 */
public final class HistoriesAhead {
  private final Plan plan;

  /** By slot: the code of the history that it starts or ends, or 0. */
  private long[] historyOf = new long[0];

  private long[] codes = new long[0];

  HistoriesAhead(Plan plan) {
    this.plan = plan;
  }

  /** Takes a slice's cells, each after its key. */
  public void read(long[] words, int end, EndedHistories ended) {
    if (ended.size() == 0) {
      return;
    }
    if (historyOf.length <= plan.slots().size()) {
      historyOf = new long[plan.slots().size() + 1];
      for (Slot slot : plan.slots()) {
        historyOf[slot.id] =
            slot.check == null && slot.historyFrom != null ? slot.historyFrom.code : 0;
      }
    }
    codes = codes.length <= end / Cell.USES ? new long[2 * (end / Cell.USES + 1)] : codes;
    int count = 0;
    for (int cell = 1; cell < end; cell += Cell.length(words[cell]) + 1) {
      long history = 0;
      for (int at = cell + Cell.USES; at != cell + Cell.firstReceiveAt(words[cell]); at++) {
        // An event of two histories warms a wrong place, which does no harm.
        history |= historyOf[Use.slot(words[at])];
      }
      codes[count] = EndedHistories.code(words[cell - 1], history);
      count += Long.signum(history) & 1;
    }
    ended.warm(codes, count);
  }
}

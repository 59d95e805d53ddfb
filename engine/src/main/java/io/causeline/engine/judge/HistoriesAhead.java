package io.causeline.engine.judge;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.state.EndedHistories;
import java.util.Arrays;

/**
 * Each start or end of a history is looked up among millions that have ended. This reads those
 * places for a whole slice in one short loop, so that their cache misses overlap. A wrong place
 * does no harm.
 */
public final class HistoriesAhead {
  private static final long NOT_KNOWN = 0;
  private static final long NONE = 1;

  private final Plan plan;
  private final RecordTypes types;

  /** By type: the code of a history that it may start or end. */
  private long[] historyOf = new long[0];

  /** For each such event: its key, and then that code. */
  private long[] pairs = new long[2];

  private int end;

  HistoriesAhead(Plan plan, RecordTypes types) {
    this.plan = plan;
    this.types = types;
  }

  /** Takes one event of the slice at hand. */
  public void add(long key, int type) {
    long history = type < historyOf.length ? historyOf[type] : NOT_KNOWN;
    history = history == NOT_KNOWN ? find(type) : history;
    pairs = end == pairs.length ? Arrays.copyOf(pairs, 2 * end) : pairs;
    pairs[end] = key;
    pairs[end + 1] = history;
    // A branch would often be mispredicted.
    end += (Long.signum(history ^ NONE) & 1) << 1;
  }

  private long find(int type) {
    historyOf = Arrays.copyOf(historyOf, Math.max(historyOf.length, type + 1));
    historyOf[type] = NONE;
    for (Route route : plan.routes(types.get(type))) {
      Slot from = route.slot.check == null ? route.slot.historyFrom : null;
      historyOf[type] = from == null ? historyOf[type] : from.code;
    }
    return historyOf[type];
  }

  /** Reads the places of the events that were added since the last call. */
  public void warm(EndedHistories ended) {
    for (int at = 0; at < end; at += 2) {
      pairs[at / 2] = EndedHistories.code(pairs[at], pairs[at + 1]);
    }
    ended.warm(pairs, end / 2);
    end = 0;
  }
}

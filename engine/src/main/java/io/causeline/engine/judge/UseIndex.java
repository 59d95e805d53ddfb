package io.causeline.engine.judge;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;

/**
 * A row's uses by slot and by part, as they were when a visit began. Some may have been dropped
 * since.
 */
final class UseIndex {
  static final int NO_USE = -1;

  private static final int TRIGGER = 1;
  private static final int OF_HISTORY = 2;

  int[] triggers = new int[0];
  int triggerCount;

  /** The starts and ends of histories. */
  int[] ofHistories = new int[0];

  int historyCount;

  /** Whether some target's earlier events have been let go. */
  boolean isThinned;

  /** By slot: its part as one of the bits above, or for a target as {@link Use#THINNED}. */
  private int[] parts = new int[0];

  /** By slot: its last use. Uses are counted on from visit to visit, so nothing need be cleared. */
  private long[] lastUses = new long[0];

  /** By slot: whether it has news, and the {@link #first} of the visit that has found that out. */
  private boolean[] isNews = new boolean[0];

  private long[] askedIn = new long[0];

  /** The count of this visit's first use, and of the next visit's. */
  private long first;

  private long next = 1;
  private int rulesVersion = -1;

  /** By use. */
  private long[] previousUses = new long[0];

  void read(Row row, Plan plan) {
    if (rulesVersion != plan.edition().version() || triggers.length < row.useCount) {
      makeRoom(plan, row.useCount);
    }
    first = next;
    next += row.useCount;
    int triggersFound = 0;
    int historiesFound = 0;
    long flags = 0;
    long[] words = row.words;
    int[] useWords = row.useWords();
    for (int use = 0, end = row.useCount; use != end; use++) {
      long word = words[useWords[use]];
      int slot = Use.slot(word);
      int part = parts[slot];
      if (part == TRIGGER) {
        triggers[triggersFound++] = use;
        continue;
      }
      previousUses[use] = lastUses[slot];
      lastUses[slot] = first + use;
      if (part == OF_HISTORY) {
        ofHistories[historiesFound++] = use;
      }
      flags |= word & part & Use.THINNED;
    }
    triggerCount = triggersFound;
    historyCount = historiesFound;
    isThinned = (flags & Use.THINNED) != 0;
  }

  private void makeRoom(Plan plan, int useCount) {
    rulesVersion = plan.edition().version();
    parts = new int[plan.slots().size() + 1];
    plan.slots().forEach(slot -> parts[slot.id] = partOf(slot));
    lastUses = new long[parts.length];
    isNews = new boolean[parts.length];
    askedIn = new long[parts.length];
    triggers = new int[Math.max(triggers.length, 2 * useCount)];
    ofHistories = new int[triggers.length];
    previousUses = new long[triggers.length];
  }

  private static int partOf(Slot slot) {
    return switch (slot.part) {
      case TRIGGER -> TRIGGER;
      case HISTORY_FROM, HISTORY_UNTIL -> OF_HISTORY;
      case TARGET -> (int) Use.THINNED;
      case EARLIER, UNLESS -> 0;
    };
  }

  /** For any slot but a trigger's. */
  int last(Slot slot) {
    return useOf(lastUses[slot.id]);
  }

  /** The use of the same slot that comes before this one in the row. */
  int previous(int use) {
    return useOf(previousUses[use]);
  }

  private int useOf(long count) {
    return count < first ? NO_USE : (int) (count - first);
  }

  /** Whether a clause has an event that its open triggers have not been held against. */
  boolean hasNews(Check check, Row row, long frontier) {
    boolean any =
        hasNews(check.target, row, frontier)
            || (check.unless != null && hasNews(check.unless, row, frontier));
    for (int at = 0; at < check.earlier.size(); at++) {
      any |= hasNews(check.earlier.get(at), row, frontier);
    }
    return any;
  }

  private boolean hasNews(Slot slot, Row row, long frontier) {
    if (askedIn[slot.id] != first) {
      askedIn[slot.id] = first;
      int use = last(slot);
      while (use != NO_USE
          && !(row.is(row.cellOf(use), Cell.NEW) && row.clock(row.cellOf(use)) <= frontier)) {
        use = previous(use);
      }
      isNews[slot.id] = use != NO_USE;
    }
    return isNews[slot.id];
  }
}

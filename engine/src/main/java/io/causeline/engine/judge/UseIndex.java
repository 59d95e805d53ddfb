package io.causeline.engine.judge;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import java.util.Arrays;

/**
 * A row's uses by slot and by part, as they were when a visit began. Some may have been dropped
 * since. No two rows are alike, so it is made with no branch that depends on a slot.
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

  private int[] lastUses = new int[0];
  private boolean[] hasNews = new boolean[0];

  /** By use. */
  private int[] slots = new int[0];

  private int[] previousUses = new int[0];
  private int useCount;

  void read(Row row, Plan plan, long frontier) {
    for (int use = 0; use < useCount; use++) {
      lastUses[slots[use]] = NO_USE;
      hasNews[slots[use]] = false;
    }
    useCount = row.useCount;
    makeRoom(plan);
    int triggersFound = 0;
    int historiesFound = 0;
    long flags = 0;
    for (int use = 0; use < useCount; use++) {
      long word = row.use(use);
      int slot = Use.slot(word);
      int cell = row.cellOf(use);
      int part = parts[slot];
      slots[use] = slot;
      previousUses[use] = lastUses[slot];
      lastUses[slot] = use;
      boolean isNew = row.is(cell, Cell.NEW);
      boolean isDue = row.clock(cell) <= frontier;
      hasNews[slot] |= isNew && isDue;
      triggers[triggersFound] = use;
      triggersFound += part & TRIGGER;
      ofHistories[historiesFound] = use;
      historiesFound += (part & OF_HISTORY) / OF_HISTORY;
      flags |= word & part;
    }
    triggerCount = triggersFound;
    historyCount = historiesFound;
    isThinned = (flags & Use.THINNED) != 0;
  }

  /** A plan only ever gains slots, and a slot keeps its part. */
  private void makeRoom(Plan plan) {
    if (parts.length <= plan.slots().size()) {
      parts = new int[plan.slots().size() + 1];
      plan.slots().forEach(slot -> parts[slot.id] = partOf(slot));
      hasNews = new boolean[parts.length];
      lastUses = new int[parts.length];
      Arrays.fill(lastUses, NO_USE);
    }
    if (slots.length < useCount) {
      slots = new int[2 * useCount];
      previousUses = new int[slots.length];
      triggers = new int[slots.length];
      ofHistories = new int[slots.length];
    }
  }

  private static int partOf(Slot slot) {
    return switch (slot.part) {
      case TRIGGER -> TRIGGER;
      case HISTORY_FROM, HISTORY_UNTIL -> OF_HISTORY;
      case TARGET -> (int) Use.THINNED;
      case EARLIER, UNLESS -> 0;
    };
  }

  int last(Slot slot) {
    return lastUses[slot.id];
  }

  /** The use of the same slot that comes before this one in the row. */
  int previous(int use) {
    return previousUses[use];
  }

  /** Whether a clause has an event that its open triggers have not been held against. */
  boolean hasNews(Check check) {
    boolean any = hasNews[check.target.id] || (check.unless != null && hasNews[check.unless.id]);
    for (int at = 0; at < check.earlier.size(); at++) {
      any |= hasNews[check.earlier.get(at).id];
    }
    return any;
  }
}

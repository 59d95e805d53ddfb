package io.causeline.engine.judge;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.state.Row;
import io.causeline.rules.Clause;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a visit has to do in any row of one <em>shape</em>: the slots and states of its uses, in
 * their order, which of them share a cell, and which are new or past the frontier. Flows repeat, so
 * a few shapes make up most visits. {@link AgendaJudge} tests all that a shape does not show.
 */
final class Agenda {
  /** What is to be expected of a trigger. */
  enum Course {
    /** It is open, and has no news. */
    RESTS,
    /** It looks forward, and has too few events. */
    WAITS,
    /** It has enough events, and is held if they all count. */
    HOLDS,
    UNKNOWN
  }

  /** One trigger. Its events are given as uses. */
  static final class Item {
    final int use;
    final Check check;
    final boolean isNew;
    final int[] events;

    /** The last event of each earlier part of a {@code when} sequence. */
    final int[] beginning;

    /** The end of history that closes its window, or {@link UseIndex#NO_USE}. */
    final int end;

    final int needed;
    final long within;
    final boolean isBackward;
    final boolean isCausal;
    final Course course;

    private Item(Key key, int use, Check check) {
      this.use = use;
      this.check = check;
      Row row = key.row;
      isNew = TriggerState.of(row.use(use)) == TriggerState.NEW;
      IntArrayList others = usesOf(key, check.target);
      others.removeIf((int event) -> row.cellOf(event) == row.cellOf(use) || isLate(key, event));
      events = others.toIntArray();
      beginning = new int[check.earlier.size()];
      Arrays.setAll(beginning, at -> last(usesOf(key, check.earlier.get(at))));
      end = check.closesWithHistory ? last(usesOf(key, check.historyUntil)) : UseIndex.NO_USE;
      needed = check.clause.count();
      within = check.hasTime ? check.clause.withinMicros() : Long.MAX_VALUE;
      isBackward = check.relation.backward();
      isCausal = check.relation.causal();
      course = isUsual(key) ? expectedCourse(key) : Course.UNKNOWN;
    }

    private boolean isUsual(Key key) {
      boolean hasBegun = true;
      for (int earlier : beginning) {
        hasBegun &= earlier != UseIndex.NO_USE;
      }
      return hasBegun
          && !check.hasEarlierVariables
          && !check.isNever
          && !key.slot(use).retired
          && !isLate(key, use)
          && !TriggerState.of(key.row.use(use)).hasVerdict()
          && usesOf(key, check.target).size() <= QuickJudge.EVENTS_MAX
          && (end == UseIndex.NO_USE
              || (usesOf(key, check.historyUntil).size() == 1 && !isLate(key, end)));
    }

    private Course expectedCourse(Key key) {
      // Without its start, a history may have ended long ago.
      boolean staysOpen =
          !isBackward
              && !check.hasSteps
              && !check.asksAgainLater
              && (check.hasTime
                  || (end == UseIndex.NO_USE && !usesOf(key, check.historyFrom).isEmpty()));
      if (!isNew && !hasNews(key)) {
        return staysOpen ? Course.RESTS : Course.UNKNOWN;
      } else if (check.clause.negated()
          || check.unless != null
          || !(isBackward || check.relation.forward())) {
        return Course.UNKNOWN;
      }
      if (events.length < check.eventsMin) {
        return staysOpen ? Course.WAITS : Course.UNKNOWN;
      }
      boolean isPlain =
          check.clause.through().isEmpty() && check.clause.distinctVariable() == Clause.NONE;
      return isPlain ? Course.HOLDS : Course.UNKNOWN;
    }

    private boolean hasNews(Key key) {
      Row row = key.row;
      boolean any = row.is(row.cellOf(use), Cell.NEW);
      for (int other = 0; other < row.useCount; other++) {
        if (row.slot(other) != 0 && row.is(row.cellOf(other), Cell.NEW) && !isLate(key, other)) {
          Slot slot = key.slot(other);
          any |=
              slot.check == null
                  ? slot.historyFrom == check.historyFrom
                  : slot.check == check && slot != check.trigger;
        }
      }
      return any;
    }
  }

  final Item[] triggers;

  /** The starts and ends of histories. */
  final int[] ofHistories;

  /** A word for each use. */
  final long[] shape;

  /** Makes the agenda of the row at hand. */
  Agenda(Key key, long[] shape) {
    this.shape = shape;
    List<Item> items = new ArrayList<>();
    IntArrayList histories = new IntArrayList();
    for (int use = 0; use < key.row.useCount; use++) {
      Slot slot = key.row.slot(use) == 0 ? null : key.slot(use);
      if (slot != null && slot.check == null) {
        histories.add(use);
      } else if (slot != null && slot.check != null && slot.part == Slot.Part.TRIGGER) {
        items.add(new Item(key, use, slot.check));
      }
    }
    triggers = items.toArray(new Item[0]);
    ofHistories = histories.toIntArray();
  }

  private static IntArrayList usesOf(Key key, @Nullable Slot slot) {
    IntArrayList uses = new IntArrayList();
    for (int use = 0; slot != null && use < key.row.useCount; use++) {
      if (key.row.slot(use) == slot.id) {
        uses.add(use);
      }
    }
    return uses;
  }

  private static int last(IntArrayList uses) {
    return uses.isEmpty() ? UseIndex.NO_USE : uses.topInt();
  }

  private static boolean isLate(Key key, int use) {
    return key.row.clock(key.row.cellOf(use)) > key.moment.frontier();
  }
}

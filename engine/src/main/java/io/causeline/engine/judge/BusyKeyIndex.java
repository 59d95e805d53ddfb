package io.causeline.engine.judge;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One clause's events in a key that has too many to hold each against each trigger. It picks the
 * few that witnesses may tie to a trigger. It is good for one visit.
 */
final class BusyKeyIndex {
  /**
   * A key keeps this many times the events of a clause that make it busy, and the slices keep the
   * rest.
   */
  private static final int KEPT_MULTIPLE = 64;

  /**
   * Where a report or a count needs the events themselves, it keeps as many as there is room for.
   */
  private static final int KEPT_MULTIPLE_IF_NEEDED = 400;

  private static final long RECENT_MICROS = 2 * Slices.MICROS;
  private static final int SMALL = 256;
  private static final int PARENTS_MAX = 16;
  private static final int TRIED_FOR_AN_ACTOR = 3;

  private final Key key;
  private final Row row;
  private final Check check;
  private final Orders orders;

  /** Earliest first. */
  private final IntArrayList uses = new IntArrayList();

  private @Nullable Int2ObjectMap<IntArrayList> byAncestor;
  private @Nullable Long2ObjectMap<IntArrayList> byActor;

  BusyKeyIndex(Key key, Check check) {
    this.key = key;
    this.check = check;
    row = key.row;
    orders = new Orders(key, false);
    for (int use = 0; use < row.useCount; use++) {
      if (row.slot(use) == check.target.id) {
        uses.add(use);
      }
    }
    IntArrays.stableSort(
        uses.elements(), 0, uses.size(), (one, other) -> Long.compare(clock(one), clock(other)));
  }

  /** Lets go of old events. The oldest that stays is marked, and expires when they would have. */
  void thin(int busyKeyEvents) {
    int surplus =
        uses.size()
            - busyKeyEvents * (check.isHeldByOneEvent ? KEPT_MULTIPLE : KEPT_MULTIPLE_IF_NEEDED);
    long recent = key.moment.previousFrontier() - RECENT_MICROS;
    int dropped = 0;
    for (; dropped < surplus && clock(uses.getInt(dropped + 1)) < recent; dropped++) {
      row.drop(uses.getInt(dropped));
    }
    if (dropped > 0) {
      uses.removeElements(0, dropped);
      row.setUseFlag(uses.getInt(0), Use.THINNED, true);
    }
  }

  /** Whether it is whole, and a trigger can still be held against each event now and then. */
  boolean isSmall() {
    return uses.size() <= SMALL && isWhole();
  }

  boolean isWhole() {
    return uses.intStream().noneMatch(use -> row.useIs(use, Use.THINNED));
  }

  /** The use of a cell in this index, or -1. */
  int useOf(int cell) {
    int use = 0;
    for (int end = row.useCount; use < end; ) {
      int middle = (use + end) >>> 1;
      if (row.cellOf(middle) < cell) {
        use = middle + 1;
      } else {
        end = middle;
      }
    }
    for (; use < row.useCount && row.cellOf(use) == cell; use++) {
      if (row.slot(use) == check.target.id) {
        return use;
      }
    }
    return -1;
  }

  /** Adds some of the events that witnesses show to be related to a trigger. */
  void addWitnessed(Trial trial, IntArrayList into) {
    boolean backward = check.relation.backward();
    if (backward) {
      int cell = trial.cell;
      for (int left = PARENTS_MAX; left > 0 && (cell = parent(cell)) != Row.NO_CELL; left--) {
        addIfWitnessed(trial, useOf(cell), into);
      }
    } else {
      addSome(trial, byAncestor().get(trial.cell), 0, PARENTS_MAX, into);
    }
    if (into.size() < check.clause.count() && !check.relation.causal()) {
      for (long actor : actors(trial.cell, !backward)) {
        IntArrayList own = byActor().get(actor);
        int after = own == null ? 0 : firstAfter(own, backward ? trial.clock : trial.clock - 1);
        addSome(
            trial,
            own,
            backward ? Math.max(0, after - TRIED_FOR_AN_ACTOR) : after,
            TRIED_FOR_AN_ACTOR,
            into);
      }
    }
  }

  private void addSome(
      Trial trial, @Nullable IntArrayList some, int first, int count, IntArrayList into) {
    for (int at = first; some != null && at < Math.min(some.size(), first + count); at++) {
      addIfWitnessed(trial, some.getInt(at), into);
    }
  }

  private void addIfWitnessed(Trial trial, int use, IntArrayList into) {
    if (use < 0
        || row.id(row.cellOf(use)) == trial.record
        || clock(use) < trial.from
        || clock(use) > Math.min(trial.to, key.moment.frontier())
        || into.contains(use)) {
      return;
    }
    if (orders.areWitnessed(trial, row.cellOf(use))) {
      into.add(use);
    }
  }

  /** The cells of the matches between two clocks that are nearest to a time, nearest first. */
  IntArrayList nearest(
      Trial trial, long time, int count, long earliest, long latest, IntPredicate isLeftOut) {
    IntArrayList cells = new IntArrayList();
    int start = firstAfter(uses, earliest - 1);
    int end = Math.max(start, firstAfter(uses, Math.min(latest, key.moment.frontier())));
    int after = Math.max(start, Math.min(end, firstAfter(uses, time)));
    for (int before = after - 1; cells.size() < count && (before >= start || after < end); ) {
      boolean earlier =
          after == end
              || (before >= start
                  && time - clock(uses.getInt(before)) <= clock(uses.getInt(after)) - time);
      int use = uses.getInt(earlier ? before-- : after++);
      int cell = row.cellOf(use);
      if (row.id(cell) != trial.record
          && !isLeftOut.test(cell)
          && key.matches(check, use, trial.bindings) == Answer.YES) {
        cells.add(cell);
      }
    }
    return cells;
  }

  private Int2ObjectMap<IntArrayList> byAncestor() {
    if (byAncestor == null) {
      byAncestor = new Int2ObjectOpenHashMap<>();
      for (int use : uses) {
        // An event that is not new has already been held against every trigger that it settles.
        int left = check.isHeldByOneEvent && !row.is(row.cellOf(use), Cell.NEW) ? 0 : PARENTS_MAX;
        for (int cell = row.cellOf(use); left > 0 && (cell = parent(cell)) != Row.NO_CELL; left--) {
          byAncestor.computeIfAbsent(cell, unused -> new IntArrayList(1)).add(use);
        }
      }
    }
    return byAncestor;
  }

  private Long2ObjectMap<IntArrayList> byActor() {
    if (byActor == null) {
      byActor = new Long2ObjectOpenHashMap<>();
      for (int use : uses) {
        for (long actor : actors(row.cellOf(use), check.relation.backward())) {
          byActor.computeIfAbsent(actor, unused -> new IntArrayList(1)).add(use);
        }
      }
    }
    return byActor;
  }

  /** A cell's actor, with its first receiver if it is the earlier event, or else its senders. */
  private long[] actors(int cell, boolean isEarlier) {
    long head = row.words[cell];
    int from = cell + (isEarlier ? Cell.firstReceiveAt(head) : Cell.sendersAt(head));
    int to = cell + (isEarlier ? Cell.sendersAt(head) : Cell.namesAt(head));
    long[] actors = new long[1 + (to - from) / 2];
    actors[0] = row.actor(cell);
    for (int at = 1; at < actors.length; at++) {
      actors[at] = row.words[from + 2 * at - 1];
    }
    return actors;
  }

  private int parent(int cell) {
    return row.find(row.words[cell + Cell.PARENT]);
  }

  private int firstAfter(IntArrayList sorted, long clock) {
    int low = 0;
    for (int high = sorted.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (clock(sorted.getInt(middle)) <= clock) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long clock(int use) {
    return row.clock(row.cellOf(use));
  }
}

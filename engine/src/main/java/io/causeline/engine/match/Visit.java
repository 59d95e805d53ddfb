package io.causeline.engine.match;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Cells;
import io.causeline.engine.state.KeyedCells;
import io.causeline.rules.Clause;
import java.util.Arrays;
import java.util.List;

/** One look at one key: judges its triggers, drops what none can need, and says when to return. */
final class Visit {
  /** Tidying is never urgent, and a later visit often does it for nothing. */
  private static final long TIDY_DELAY = 1 << 19;

  /** A timer is never cancelled, so a far one is set in stages that double with the key's age. */
  static final long PARKED_AT_LEAST = 40_000_000;

  /** A key with more events than this loses the older half of its busiest slot's. */
  static final int CELLS_PER_KEY = 50_000;

  enum Reason {
    DUE,
    /** An actor that a step window counts has moved. */
    STEP,
    /** Something was lost, or this copy has begun to act. */
    SWEEP
  }

  private final Plan plan;
  private final KeyView view;
  private final Prosecutor prosecutor;
  private final Coverage coverage;

  /** By check, each good only where the entry of {@link #visitOf} is this visit. */
  private long[] oldestTrigger = new long[0];

  private boolean[] hasNews = new boolean[0];
  private long[] visitOf = new long[0];
  private long visit;

  /** How far the partition has come: the frontier, or the ledger's time if it stands by. */
  long now;

  /** Events this old get their excerpts. */
  long agedThrough;

  /** Events older than this are dropped to make room; 0 for none. */
  long forgetBefore;

  Visit(Plan plan, KeyView view, Prosecutor prosecutor, Coverage coverage) {
    this.plan = plan;
    this.view = view;
    this.prosecutor = prosecutor;
    this.coverage = coverage;
  }

  /** A little after a time, and the same for many keys, so that they share a timer's list. */
  static long tidyTime(long after) {
    return after + TIDY_DELAY - after % (TIDY_DELAY / 2);
  }

  void visit(Partition partition, long key, Reason reason) {
    if (!view.open(partition, key)) {
      return;
    }
    Cells cells = view.cells;
    if (cells.size() > CELLS_PER_KEY) {
      thinOut();
    }
    boolean historyNews = noteNews();
    long due = KeyedCells.NEVER;
    long oldest = KeyedCells.NEVER;
    for (int cell = 0; cell < cells.size(); cell++) {
      Slot slot = cells.slot(cell) == 0 ? null : view.slot(cell);
      if (slot != null && slot.part == Slot.Part.TRIGGER && slot.check != null) {
        int check = touch(slot.check);
        long next = trigger(slot, slot.check, cell, reason, historyNews || hasNews[check]);
        if (next == Prosecutor.DONE || isPastHope(slot.check, cell)) {
          cells.remove(cell);
        } else {
          due = Math.min(due, next);
          oldest = Math.min(oldest, cells.clock(cell));
          oldestTrigger[check] = Math.min(oldestTrigger[check], cells.clock(cell));
        }
      }
    }
    tidyAndStore(oldest, due);
  }

  private boolean noteNews() {
    visit++;
    if (visitOf.length < plan.checksEver()) {
      visitOf = Arrays.copyOf(visitOf, plan.checksEver());
      hasNews = new boolean[visitOf.length];
      oldestTrigger = new long[visitOf.length];
    }
    boolean historyNews = false;
    for (int cell = 0; cell < view.cells.size(); cell++) {
      if (view.cells.is(cell, Cells.FRESH) && view.cells.clock(cell) <= coverage.frontier()) {
        Slot slot = view.slot(cell);
        if (slot.check == null) {
          historyNews = true;
        } else if (slot.part != Slot.Part.TRIGGER) {
          hasNews[touch(slot.check)] = true;
        }
      }
    }
    return historyNews;
  }

  private int touch(Check check) {
    if (visitOf[check.index] != visit) {
      visitOf[check.index] = visit;
      hasNews[check.index] = false;
      oldestTrigger[check.index] = KeyedCells.NEVER;
    }
    return check.index;
  }

  private long trigger(Slot slot, Check check, int cell, Reason reason, boolean news) {
    Cells cells = view.cells;
    long clock = cells.clock(cell);
    view.lossFound = Cause.LOSS;
    if (slot.retired) {
      return prosecutor.abandon(check, cell, Cause.REMOVED);
    }
    if (clock > coverage.frontier()) {
      return clock;
    }
    if (reason == Reason.STEP) {
      cells.set(cell, Cells.WATCHING, false);
    }
    if (cells.is(cell, Cells.SETTLED)) {
      long keptUntil = cells.state(cell);
      if ((news || cells.is(cell, Cells.UNSURE)) && view.partition.acting) {
        prosecutor.prosecute(check, cell);
        cells.setState(cell, keptUntil);
      } else if (news) {
        cells.set(cell, Cells.UNSURE, true);
      }
      return keptUntil <= Math.min(now, coverage.complete())
          ? Prosecutor.DONE
          : Math.max(keptUntil, now + Prosecutor.STEP_POLL_MICROS);
    }
    boolean ageing = clock <= agedThrough && !cells.is(cell, Cells.AGED);
    // A copy that stands by leaves a forbidden order unjudged: its window is all that it must keep.
    if (!view.partition.acting
        && check.clause.negated()
        && !ageing
        && !cells.is(cell, Cells.AGED)) {
      cells.set(cell, Cells.UNSURE, true);
      long closesAt = prosecutor.closesAt(check, cell);
      return closesAt <= now ? Prosecutor.DONE : closesAt;
    }
    boolean unchanged =
        cells.is(cell, Cells.TRIED)
            && !cells.is(cell, Cells.UNSURE)
            && !news
            && (!ageing || (reason == Reason.SWEEP && isSkippedOver(check, cell)))
            && (reason != Reason.STEP || !check.hasSteps());
    long closesAt = unchanged ? prosecutor.closesAt(check, cell) : 0;
    boolean staysOpen =
        closesAt > coverage.frontier()
            && (reason != Reason.SWEEP || prosecutor.flagger.flagIfExposed(check, cell));
    return staysOpen ? closesAt : prosecutor.prosecute(check, cell);
  }

  /** Such a match is under its gap for good, and would only cost time at every later skip. */
  private boolean isPastHope(Check check, int cell) {
    return view.cells.is(cell, Cells.FLAGGED)
        && !view.cells.is(cell, Cells.SETTLED | Cells.BROKEN)
        && isSkippedOver(check, cell);
  }

  /** Whether the event that an open match waits for may lie in a skip. It cannot be broken then. */
  private boolean isSkippedOver(Check check, int cell) {
    long clock = view.cells.clock(cell);
    return clock < check.hurriedUntil
        && view.partition.acting
        && !check.clause.negated()
        && check.clause.relation().forward()
        && coverage.lostEvents().overlaps(clock, coverage.complete());
  }

  private void tidyAndStore(long oldestTriggerOfAll, long triggersDue) {
    Cells cells = view.cells;
    Partition partition = view.partition;
    long skew = coverage.clocks.skewSince(0);
    boolean hasTrigger = oldestTriggerOfAll != KeyedCells.NEVER;
    boolean ends = view.endedAt != Long.MAX_VALUE && view.starts <= 1;
    long over =
        ends && view.endedAt + skew < Math.min(partition.retiredThrough, oldestTriggerOfAll)
            ? view.endedAt
            : 0;
    long tidyAt =
        ends && over == 0 && oldestTriggerOfAll > view.endedAt + skew
            ? view.endedAt + skew
            : KeyedCells.NEVER;
    long due = triggersDue;
    long unaged = KeyedCells.NEVER;
    long newest = 0;
    boolean sequenceAges = false;
    for (int cell = 0; cell < cells.size(); cell++) {
      if (cells.slot(cell) == 0) {
        continue;
      }
      Slot slot = view.slot(cell);
      long clock = cells.clock(cell);
      boolean unneeded = clock < forgetBefore;
      if (slot.part != Slot.Part.TRIGGER) {
        long expires =
            slot.check == null || slot.lookBack == Clause.FOREVER
                ? KeyedCells.NEVER
                : clock + slot.lookBack + skew;
        long wanted = slot.check == null ? KeyedCells.NEVER : oldestTrigger[touch(slot.check)];
        unneeded |=
            slot.retired || clock <= over || expires < Math.min(partition.retiredThrough, wanted);
        tidyAt = unneeded || wanted <= expires ? tidyAt : Math.min(tidyAt, expires);
      }
      if (unneeded) {
        cells.remove(cell);
        continue;
      }
      newest = Math.max(newest, clock);
      if (clock <= coverage.frontier()) {
        cells.set(cell, Cells.FRESH, false);
      } else if (hasTrigger) {
        due = Math.min(due, clock);
      }
      if (slot.needsOrder() && !cells.is(cell, Cells.AGED)) {
        if (clock <= agedThrough) {
          keepExcerpt(cell);
          cells.set(cell, Cells.AGED, true);
        } else {
          unaged = Math.min(unaged, clock);
        }
      }
      sequenceAges |= slot.part == Slot.Part.EARLIER && clock <= agedThrough;
    }
    if (sequenceAges && hasTrigger) {
      due = Math.min(due, keepSequences());
    }
    due = Math.min(due, tidyAt == KeyedCells.NEVER ? tidyAt : tidyTime(Math.max(tidyAt, now)));
    if (due != KeyedCells.NEVER) {
      due = Math.max(now + 1, Math.min(due, now + Math.max(PARKED_AT_LEAST, now - newest)));
    }
    partition.cells.store(view.key, cells, hasTrigger, due, unaged);
  }

  /**
   * An open trigger outlives the start of its sequence, so it keeps the paths from there before it
   * is old itself. Returns when to come back for triggers that are too new for that.
   */
  private long keepSequences() {
    Cells cells = view.cells;
    long due = KeyedCells.NEVER;
    for (int cell = 0; cell < cells.size(); cell++) {
      Slot slot = cells.slot(cell) == 0 ? null : view.slot(cell);
      if (slot == null
          || slot.part != Slot.Part.TRIGGER
          || slot.check == null
          || slot.check.earlier.isEmpty()
          || cells.is(cell, Cells.SETTLED)
          || cells.excerpt(cell) != Arena.NONE) {
        continue;
      }
      if (cells.clock(cell) <= coverage.complete()) {
        keepExcerpt(cell);
      } else {
        due = coverage.frontier() + TIDY_DELAY;
      }
    }
    return due;
  }

  private void keepExcerpt(int cell) {
    Arena arena = view.partition.cells.arena();
    byte[] excerpt = prosecutor.excerpts.of(cell);
    if (view.cells.excerpt(cell) != Arena.NONE) {
      arena.freeBytes(view.cells.excerpt(cell));
    }
    view.cells.setExcerpt(cell, arena.putBytes(excerpt));
    view.partition.outOfMemory |= view.cells.excerpt(cell) == Arena.NONE;
  }

  private void thinOut() {
    Cells cells = view.cells;
    int[] counts = new int[plan.slots().size() + 1];
    int busiest = 0;
    for (int cell = 0; cell < cells.size(); cell++) {
      busiest = ++counts[cells.slot(cell)] > counts[busiest] ? cells.slot(cell) : busiest;
    }
    long from = Long.MAX_VALUE;
    long to = 0;
    for (int cell = 0, left = counts[busiest] / 2; left > 0; cell++) {
      if (cells.slot(cell) == busiest) {
        from = Math.min(from, cells.clock(cell));
        to = Math.max(to, cells.clock(cell));
        cells.remove(cell);
        left--;
      }
    }
    Slot slot = plan.slot(busiest);
    view.partition.lose(slot, from, to);
    if (slot.part == Slot.Part.TRIGGER && !slot.retired) {
      view.partition.cover(
          new Blanket(from, to, List.copyOf(slot.rules), "", "one key has too many open matches"));
    }
  }
}

package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.loss.Intervals;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Cells;
import io.causeline.engine.state.KeyedCells;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** This monitor's copy of one range of keys. One thread works on it at a time. */
final class Partition {
  /** A report takes in the matching events that turn up this long after it was settled. */
  static final long GROWTH_MICROS = 10_000_000;

  /** A copy that stands by keeps a violation this long, in case it has to let the report grow. */
  static final long STANDBY_LAG = GROWTH_MICROS + 1_000_000;

  /** Events and records that one clause may look at in a second, in one partition. */
  private static final long WORK_PER_SECOND = 1_000_000;

  private static final int BLANKETS_MAX = 256;
  private static final int REPORTS_REMEMBERED = 4096;

  final int number;
  final KeyedCells cells;
  final Intervals losses = new Intervals();
  final Map<String, Intervals> lossesBySlot = new HashMap<>();
  final List<Blanket> blankets = new ArrayList<>();
  final RecentGaps recentGaps = new RecentGaps();

  /** Keys with a verdict that waits for a lagging node. */
  final LongArrayList waiting = new LongArrayList();

  /** Keys whose actor has taken a step. */
  final LongArrayList woken = new LongArrayList();

  /** For each node, the records that an adopted snapshot has already taken in. */
  final Int2LongOpenHashMap takenBefore = new Int2LongOpenHashMap();

  /**
   * The triggers, each with its check, that are not yet counted and whose report has assumptions.
   */
  final LongOpenHashSet assumed = new LongOpenHashSet();

  boolean held;
  boolean acting;
  boolean shed;
  boolean outOfMemory;

  /** It has dropped events for lack of room since it was adopted. */
  boolean forgot;

  /** Violations that were settled by this time have a report or a gap. */
  long covered;

  /** What {@link #covered} was when this copy began to act. */
  long coveredByOthers;

  /** Events that only a trigger this old could need may have been dropped. */
  long retiredThrough;

  /** Triggers up to this time may have been dropped, on the strength of this copy's findings. */
  long judgedThrough;

  /** The start of the earliest loss that open matches have not been judged against. */
  long sweepOwedFrom = Long.MAX_VALUE;

  /** The start of the latest such loss. News of a loss can come before the frontier is there. */
  long sweepOwedUntil;

  /** The rules for which this copy has been acting, and holds or has flagged every open match. */
  List<InstalledRule> judgedRules = List.of();

  /** It has stated the gaps for the rules that ended by this time. */
  long endingsThrough;

  long sweptAt;
  long waitingOn;

  /** The earliest time at which a verdict that waits may have been settled. */
  long waitingFrom = Long.MAX_VALUE;

  private long shedFrom;
  private final List<Budget> workBudgets = new ArrayList<>();
  private final Object2LongLinkedOpenHashMap<String> reported =
      new Object2LongLinkedOpenHashMap<>();

  Partition(int number, Arena arena) {
    this.number = number;
    this.cells = new KeyedCells(arena);
  }

  /** Files the events that a {@link Router} has sorted out for this partition. */
  void insert(LongArrayList entries, Plan plan) {
    long[] words = entries.elements();
    long lostFrom = Long.MAX_VALUE;
    long lostTo = 0;
    for (int at = 0; at < entries.size(); at += Router.ENTRY) {
      cells.fetchAhead(words, at, entries.size(), Router.ENTRY);
      long record = words[at + 2];
      long clock = words[at + 3];
      if (!takenBefore.isEmpty() && Stamp.seq(record) < takenBefore.get(Stamp.node(record))) {
        continue;
      }
      if (shed || !add(words[at], plan.slot((int) words[at + 1]), record, clock)) {
        lostFrom = Math.min(lostFrom, clock);
        lostTo = Math.max(lostTo, clock);
      }
    }
    entries.clear();
    if (lostTo != 0 && shed) {
      oweSweep(shedFrom == 0, lostFrom);
      shedFrom = shedFrom == 0 ? lostFrom : Math.min(shedFrom, lostFrom);
      lose(shedFrom, lostTo);
      cover(new Blanket(lostFrom, lostTo, List.of(), "", "checking was shed under overload"));
    } else if (lostTo != 0) {
      outOfMemory = true;
      lose(lostFrom, lostTo);
      cover(
          new Blanket(lostFrom, lostTo, List.of(), "", "there was no room for more open matches"));
    }
  }

  private boolean add(long key, Slot slot, long record, long clock) {
    boolean trigger = slot.part == Slot.Part.TRIGGER;
    boolean late = clock <= retiredThrough && (trigger || slot.part == Slot.Part.HISTORY_FROM);
    int flags = Cells.FRESH | (late ? Cells.LATE : 0);
    long expires =
        slot.lookBack == Clause.FOREVER
            ? KeyedCells.NEVER
            : Visit.tidyTime(clock + Math.min(slot.lookBack, Visit.PARKED_AT_LEAST));
    return cells.add(key, slot.id, flags, record, clock, trigger, expires, slot.needsOrder());
  }

  /** Whether this copy is behind the ledger, so that what looks open may have been dealt with. */
  boolean isReplayingAt(long frontier) {
    return frontier < coveredByOthers;
  }

  void setShed(boolean on) {
    shed = on;
    shedFrom = on ? shedFrom : 0;
  }

  void lose(long from, long to) {
    oweSweep(losses.add(from, to), from);
  }

  void lose(Slot slot, long from, long to) {
    oweSweep(lossesOf(slot.name).add(from, to), from);
  }

  Intervals lossesOf(String slotName) {
    return lossesBySlot.computeIfAbsent(slotName, unused -> new Intervals());
  }

  boolean hasLost(Slot slot, long from, long to) {
    Intervals own = lossesBySlot.isEmpty() ? null : lossesBySlot.get(slot.name);
    // A loss that only grows brings no new sweep, so while it is shed the loss has no end.
    boolean beingShed = shedFrom != 0 && to >= shedFrom;
    return beingShed || losses.overlaps(from, to) || (own != null && own.overlaps(from, to));
  }

  void oweSweep(boolean owed, long from) {
    if (owed) {
      sweepOwedFrom = Math.min(sweepOwedFrom, from);
      sweepOwedUntil = Math.max(sweepOwedUntil, from);
    }
  }

  /** For a new copy, which missed the news of losses that its frontier has yet to reach. */
  void oweSweepsForKnownLosses(long latestOfFleet) {
    oweSweep(true, Math.max(latestOfFleet, losses.latestStart()));
    lossesBySlot.values().forEach(own -> oweSweep(true, own.latestStart()));
  }

  void cover(Blanket blanket) {
    blankets.add(blanket);
    if (blankets.size() > BLANKETS_MAX) {
      Blanket first = blankets.remove(0);
      blankets.set(0, first.spanning(blankets.get(0)));
    }
  }

  /** Each clause has its own budget, so that a costly rule costs only its own verdicts. */
  Budget workBudget(Check check) {
    while (workBudgets.size() <= check.index) {
      workBudgets.add(new Budget(WORK_PER_SECOND, 4));
    }
    return workBudgets.get(check.index);
  }

  /** Whether this report went out lately with these matching events. */
  boolean hasSaid(String reportId, LongArrayList matches) {
    return reported.containsKey(reportId) && reported.getLong(reportId) == digest(matches);
  }

  boolean hasReported(String reportId) {
    return reported.containsKey(reportId);
  }

  void said(String reportId, LongArrayList matches) {
    reported.put(reportId, digest(matches));
    if (reported.size() > REPORTS_REMEMBERED) {
      reported.removeFirstLong();
    }
  }

  /** A list's own hash code will not do: ids lie so close together that it collides. */
  private static long digest(LongArrayList matches) {
    return matches.longStream().map(Keys::code).reduce(matches.size(), Keys::combine);
  }
}

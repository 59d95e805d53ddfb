package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.order.Through;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.plan.Way;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts the events of a key that surely, and that possibly, make a clause's relation true. */
final class RelationCounter {
  private static final int WITNESSES_TRIED = 64;

  /** Until its key has asked the archives so often, a trigger searches for one event at a time. */
  private static final int ROUNDS_ALONE = 8;

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final StepWindow stepWindow;

  private final OutcomeWait outcomes;
  private final Absence absence;
  private final IntArrayList candidates = new IntArrayList();
  private final Set<@Nullable Object> sureValues = new HashSet<>();
  private final Set<@Nullable Object> possibleValues = new HashSet<>();
  private @Nullable Doubt doubt;
  private boolean doubtsOnlyUnseen;
  private boolean anyValuePossible;
  private Answer related = Answer.NO;

  /** The use that last came between an event and this trigger, or -1. */
  private int lastInterruption;

  /** An event that is unreadable may count too, but a report must not name it as a match. */
  private boolean surelyMatches;

  private @Nullable Object[] countedWith = Trial.NO_VALUES;

  /** The values with which the event at hand fits the pattern and may count, or null. */
  private @Nullable Object @Nullable [] mayCountWith;

  /** How many events have been looked at. */
  long work;

  RelationCounter(
      Key key, Orders orders, StepWindow stepWindow, OutcomeWait outcomes, Absence absence) {
    this.absence = absence;
    this.outcomes = outcomes;

    this.key = key;
    this.orders = orders;
    this.stepWindow = stepWindow;
    row = key.row;
  }

  /**
   * Returns whether enough events surely count. If not, and enough possibly do, the ruling gets
   * that doubt. For concurrency every event that counts is listed.
   */
  boolean count(Trial trial, Ruling ruling) {
    BusyKeyIndex busyIndex = key.busyIndex(trial.check);
    if (busyIndex != null) {
      return countInIndex(busyIndex, trial, ruling);
    }
    gather(trial);
    return countCandidates(trial, ruling);
  }

  /** Witnesses settle most triggers. The others are walked from, once their window has closed. */
  private boolean countInIndex(BusyKeyIndex busyIndex, Trial trial, Ruling ruling) {
    candidates.clear();
    busyIndex.addWitnessed(trial, candidates);
    if (countCandidates(trial, ruling)) {
      return true;
    }
    ruling.reset();
    ruling.closesAt = trial.to;
    long code = trial.code(Trial.NoteKind.NOTHING_RELATED, trial.valuesCode());
    if (key.moment.frontier() < trial.to || row.notes.get(code) != Notes.ABSENT) {
      return false;
    }
    // A handler can hang for longer than the walk's slices are kept.
    long onlyCode = trial.code(Trial.NoteKind.ONLY_RELATED, trial.valuesCode());
    if (row.notes.get(onlyCode) != Notes.ABSENT && busyIndex.isWhole()) {
      candidates.clear();
      candidates.add(busyIndex.useOf(row.find(row.notes.get(onlyCode))));
      candidates.removeIf((int use) -> use < 0);
      return countCandidates(trial, ruling);
    }
    var search = new BusyKeySearch(key, busyIndex, key.withValues(trial));
    search.run();
    // No walk finds a persists that has yet to be confirmed.
    boolean isFinal =
        search.heldAt != 0
            || !trial.check.relation.backward()
            || key.unconfirmed(trial.check, trial.check.target, trial.from, trial.cell) == null;
    if (search.onlyAwaited != Stamp.NONE && isFinal) {
      row.notes.put(trial.record, onlyCode, search.onlyAwaited);
    }
    work += search.work;
    if (search.heldAt != 0) {
      ruling.settledAt = search.heldAt;
      return true;
    } else if (search.doubt == null && search.candidates.isEmpty() && isFinal) {
      row.notes.put(trial.record, code, 0);
    } else if (search.doubt != null && busyIndex.isSmall()) {
      // What a walk could not see may lie where no path from any of these events does.
      gather(trial);
      return countCandidates(trial, ruling);
    }
    candidates.clear();
    if (search.doubt != null && outcomes.waits(trial.check, trial.use)) {
      // The walk's slices may have expired, but the order of an awaited event has been noted.
      gather(trial);
      candidates.removeIf((int use) -> !mayBeAwaited(use) || search.candidates.contains(use));
    }
    candidates.addAll(search.candidates);
    if (countCandidates(trial, ruling)) {
      return true;
    }
    ruling.doubt(search.doubt);
    return false;
  }

  /** A cell is new again when it is confirmed. */
  private boolean mayBeAwaited(int use) {
    return row.is(row.cellOf(use), Cell.UNDECIDED) || row.is(row.cellOf(use), Cell.NEW);
  }

  private boolean countCandidates(Trial trial, Ruling ruling) {
    Clause clause = trial.check.clause;
    // Too few can settle nothing, but a report on them must say which did count.
    boolean mayBeReported =
        trial.check.needsMatch && (trial.check.hasSteps || key.moment.frontier() >= trial.to);
    if (candidates.isEmpty() || (candidates.size() < trial.check.eventsMin && !mayBeReported)) {
      ruling.unmatched = candidates.isEmpty();
      return false;
    }
    boolean distinct = clause.distinctVariable() != Clause.NONE;
    if (distinct) {
      sureValues.clear();
      possibleValues.clear();
    }
    doubt = null;
    doubtsOnlyUnseen = true;
    anyValuePossible = false;
    lastInterruption = -1;
    int possible = 0;
    for (int at = 0; at < candidates.size(); at++) {
      int use = nearestFrom(at, trial);
      int valuesBefore = sureValues.size();
      int possibleBefore = possibleValues.size();
      related = Answer.NO;
      surelyMatches = false;
      mayCountWith = null;
      Answer answer;
      try {
        answer = counts(trial, use, ruling);
      } catch (NotYet question) {
        askAhead(trial, at, ruling);
        throw question;
      }
      if (related == Answer.UNKNOWN && answer == Answer.NO) {
        ruling.mayBeRelated.add(row.cellOf(use));
      } else if (related == Answer.YES
          && trial.check.needsMatch
          && clause.relation().backward()
          && !trial.check.isHeldByOneEvent) {
        ruling.related.add(row.cellOf(use));
        if (answer == Answer.UNKNOWN
            && surelyMatches
            && (!distinct || possibleValues.size() > possibleBefore)) {
          ruling.mayCount.add(row.cellOf(use));
        }
      }
      possible += answer == Answer.NO ? 0 : 1;
      if (answer == Answer.UNKNOWN
          && clause.negated()
          && mayCountWith != null
          && (!distinct || possibleValues.size() > possibleBefore)) {
        ruling.possible.add(row.cellOf(use));
        ruling.possibleWith.add(mayCountWith);
      } else if (answer == Answer.NO && clause.relation() == Relation.CONCURRENT_WITH) {
        ruling.notConcurrent.add(row.cellOf(use));
      }
      if (answer == Answer.YES && (!distinct || sureValues.size() > valuesBefore)) {
        ruling.counted.add(row.cellOf(use));
        ruling.countedWith.add(countedWith);
        ruling.settledAt = Math.max(trial.clock, row.clock(row.cellOf(use)));
        int sure = distinct ? sureValues.size() : ruling.counted.size();
        if (sure >= clause.count() && clause.relation() != Relation.CONCURRENT_WITH) {
          return true;
        }
      }
    }
    // A report must tell the related events from the others, so those are looked at again.
    ruling.unmatched = possible == 0 && ruling.related.isEmpty() && ruling.mayBeRelated.isEmpty();
    if ((distinct && !anyValuePossible ? possibleValues.size() : possible) >= clause.count()) {
      ruling.doubt(doubt);
      ruling.looksMatched = doubtsOnlyUnseen;
    }
    return false;
  }

  /**
   * Lets the searches of the next candidates share the rounds of one that waits. As many begin as
   * have settled nothing so far, so at most half of the work is in vain.
   */
  private void askAhead(Trial trial, int waiting, Ruling ruling) {
    if (key.graph().archiveRounds() >= ROUNDS_ALONE) {
      int end = Math.min(candidates.size(), 2 * waiting + 1);
      NotYet.afterAll(
          IntStream.range(waiting + 1, Math.max(waiting + 1, end)).boxed().toList(),
          at -> counts(trial, candidates.getInt(at), ruling));
    }
  }

  /** Lists the events in the window that the trigger has yet to be held against. */
  private void gather(Trial trial) {
    candidates.clear();
    spend(row.useCount / 8);
    int target = trial.check.target.id;
    long early = key.readEarlyBy(trial.check, trial.clock);
    long before = trial.skew + (trial.check.relation.forward() ? early : 0);
    long after = trial.skew + (trial.check.relation.backward() ? early : 0);
    long from = Math.min(trial.from, trial.clock - before);
    long to = Math.min(key.moment.frontier(), Math.max(trial.to, trial.clock + after));
    boolean onlyNew = row.useIs(trial.use, Use.UNMATCHED);
    for (int use = 0; use < row.useCount; use++) {
      if (row.slot(use) == target) {
        int cell = row.cellOf(use);
        long clock = row.clock(cell);
        if (clock >= from
            && clock <= to
            && row.id(cell) != trial.record
            && (!onlyNew || row.is(cell, Cell.NEW))) {
          candidates.add(use);
        }
      }
    }
  }

  /**
   * The nearest are tried first. Most clauses need only the first, so the rest are sorted later.
   */
  private int nearestFrom(int at, Trial trial) {
    if (at == 0 && candidates.size() > 1) {
      int nearest = 0;
      for (int other = 1; other < candidates.size(); other++) {
        nearest =
            distance(candidates.getInt(other), trial) < distance(candidates.getInt(nearest), trial)
                ? other
                : nearest;
      }
      candidates.set(0, candidates.set(witnessedOr(nearest, trial), candidates.getInt(0)));
    } else if (at == 1 && candidates.size() > 2) {
      spend(candidates.size());
      IntArrays.stableSort(
          candidates.elements(),
          1,
          candidates.size(),
          (one, other) -> Long.compare(distance(one, trial), distance(other, trial)));
    }
    return candidates.getInt(at);
  }

  /**
   * Where flows share a key, the nearest event is often another's, which only a search would show.
   * Returns the place of a candidate that witnesses tie to the trigger, if that may make it hold.
   */
  private int witnessedOr(int nearest, Trial trial) {
    if (trial.check.clause.negated() || trial.check.clause.count() > 1) {
      return nearest;
    }
    for (int back = 0; back < Math.min(candidates.size(), WITNESSES_TRIED); back++) {
      int at = Math.floorMod(nearest - back, candidates.size());
      if (orders.areWitnessed(trial, row.cellOf(candidates.getInt(at)))) {
        return at;
      }
    }
    return nearest;
  }

  private long distance(int use, Trial trial) {
    return Math.abs(row.clock(row.cellOf(use)) - trial.clock);
  }

  private Answer counts(Trial trial, int use, Ruling ruling) {
    spend(1);
    if (!trial.check.needsValues && !row.is(row.cellOf(use), Cell.UNDECIDED)) {
      countedWith = Trial.NO_VALUES;
      Answer matches = key.matches(trial.check, use, trial.bindings);
      surelyMatches = matches == Answer.YES;
      mayCountWith = surelyMatches ? Trial.NO_VALUES : null;
      Answer relates = matches == Answer.NO ? matches : relates(trial, use, Trial.NO_VALUES);
      return relates == Answer.NO ? relates : relates.and(unsure(matches, Doubt.UNREADABLE));
    }
    Answer best = Answer.NO;
    int cell = row.cellOf(use);
    Doubt undecided = key.undecided(cell, trial.check.target);
    int variable = trial.check.clause.distinctVariable();
    for (Way way : key.ways(cell, trial.check.target)) {
      @Nullable Object[] bindings =
          trial.bindings == Trial.NO_VALUES
              ? Route.unbound(trial.check.target.variables)
              : trial.bindings.clone();
      Answer matches = way.bind(bindings);
      surelyMatches |= matches == Answer.YES && undecided == null;
      Answer answer = matches == Answer.NO ? matches : relates(trial, use, bindings);
      answer =
          answer == Answer.NO
              ? answer
              : answer.and(
                  unsure(matches, row.useIs(use, Use.UNSURE) ? Doubt.UNREADABLE : Doubt.VALUE));
      if (undecided != null && answer != Answer.NO) {
        if (answer == Answer.YES && !ruling.undecided.contains(cell)) {
          ruling.undecided.add(cell);
          ruling.undecidedWith.add(bindings);
        }
        answer = unsure(Answer.UNKNOWN, undecided);
      }
      countedWith = answer == Answer.YES ? bindings : countedWith;
      mayCountWith = answer != Answer.NO && matches == Answer.YES ? bindings : mayCountWith;
      best = best.or(answer);
      if (variable != Clause.NONE && answer != Answer.NO) {
        anyValuePossible |= bindings[variable] == Route.UNBOUND;
        possibleValues.add(bindings[variable]);
        if (answer == Answer.YES) {
          sureValues.add(bindings[variable]);
        }
      }
    }
    return best;
  }

  /** Whether an event that matches is in the clause's order and window. */
  Answer relates(Trial trial, int use, @Nullable Object[] bindings) {
    Check check = trial.check;
    int cell = row.cellOf(use);
    Answer answer = inOrder(ordered(trial, cell, bindings));
    related = related.or(answer);
    if (answer != Answer.NO) {
      answer = answer.and(inTime(trial, cell));
    }
    if (answer != Answer.NO && check.hasSteps) {
      answer = answer.and(inSteps(trial, use));
    }
    if (answer != Answer.NO && check.unless != null) {
      Answer alone = uninterrupted(trial, check.unless, cell, bindings);
      // The interruption may depend on a value of the event that could not be read.
      boolean unread = alone == Answer.NO && check.needsValues && row.useIs(use, Use.UNSURE);
      answer = answer.and(unread ? unsure(Answer.UNKNOWN, Doubt.UNREADABLE) : alone);
    }
    return answer;
  }

  /** Whether an event of the clause's actor came before a step too many. */
  Answer inSteps(Trial trial, int use) {
    Answer counted = inOrder(stepWindow.admits(trial, use));
    return counted == Answer.YES
        ? unlessUnseen(absence.ofStepsBefore(trial, row.cellOf(use)))
        : counted;
  }

  private Answer ordered(Trial trial, int cell, @Nullable Object[] bindings) {
    Relation relation = trial.check.relation;
    if (relation == Relation.CONCURRENT_WITH) {
      // The order that the clocks suggest is the likelier, and finding it spares the other search.
      int first = row.clock(cell) < trial.clock ? cell : trial.cell;
      int second = first == cell ? trial.cell : cell;
      Answer unordered = orders.before(trial, first, second, null).not();
      return unordered == Answer.NO
          ? unordered
          : unordered.and(orders.before(trial, second, first, null).not());
    }
    int earlier = relation.backward() ? cell : trial.cell;
    int later = relation.backward() ? trial.cell : cell;
    Through through = Through.of(trial.check.clause.through(), bindings);
    return relation.causal()
        ? orders.causes(trial, earlier, later, through)
        : orders.before(trial, earlier, later, through);
  }

  private Answer inTime(Trial trial, int cell) {
    Check check = trial.check;
    long clock = row.clock(cell);
    if (check.hasTime) {
      boolean forward = check.relation.forward();
      Answer within =
          orders.areWithin(
              forward ? trial.cell : cell,
              forward ? cell : trial.cell,
              check.relation != Relation.CONCURRENT_WITH,
              check.clause.withinMicros(),
              trial.skew);
      return within == Answer.UNKNOWN ? unsure(within, Doubt.CLOCK) : within;
    }
    if (!check.closesWithHistory || check.historyUntil == null) {
      return Answer.YES;
    }
    // An end of history that was not seen would have closed the window before this event.
    Doubt earlierEnd = absence.ofEnd(trial, clock);
    Answer open = unlessUnseen(earlierEnd != null ? earlierEnd : trial.closingDoubt);
    int end = trial.closingCell;
    if (end == Row.NO_CELL
        || orders.isEarlierThanEnds(trial, cell)
        || cell == end
        || orders.before(trial, cell, end, null) == Answer.YES) {
      return open;
    }
    return orders.before(trial, end, cell, null) == Answer.YES
        ? Answer.NO
        : unsure(Answer.UNKNOWN, Doubt.CLOCK);
  }

  /** Whether no event of the clause's {@code unless} lies between an event and the trigger. */
  private Answer uninterrupted(Trial trial, Slot unless, int cell, @Nullable Object[] bindings) {
    long first = Math.min(row.clock(cell), trial.clock);
    long early = key.readEarlyBy(trial.check, first);
    long from = first - trial.skew - early;
    long to = Math.max(row.clock(cell), trial.clock) + trial.skew + early;
    // What cut off a nearer event mostly cuts off those beyond it too.
    if (lastInterruption >= 0
        && liesBetween(trial, lastInterruption, cell, bindings) == Answer.YES) {
      return Answer.NO;
    }
    Doubt unknown = null;
    spend(row.useCount / 8);
    for (int use = 0; use < row.useCount; use++) {
      long clock = row.clock(row.cellOf(use));
      // An event past the frontier is in the row already, and may lie between by a hand-off.
      if (row.slot(use) == unless.id && clock >= from && clock <= to) {
        Answer between = liesBetween(trial, use, cell, bindings);
        if (between == Answer.YES) {
          lastInterruption = use;
          return Answer.NO;
        }
        if (between == Answer.UNKNOWN) {
          unknown =
              Doubt.first(
                  unknown, Doubt.first(key.undecided(row.cellOf(use), unless), orders.doubt));
        }
      }
    }
    if (unknown == Doubt.UNDECIDED) {
      return unsure(Answer.UNKNOWN, unknown);
    }
    Doubt unseen = absence.ofInterruption(trial, unless, cell, from + trial.skew, to - trial.skew);
    // A write that a query has read is as good as seen.
    boolean isSeen = unknown != null || unseen == Doubt.UNDECIDED || unseen == Doubt.CROSSING;
    return isSeen
        ? unsure(Answer.UNKNOWN, Objects.requireNonNull(Doubt.first(unknown, unseen)))
        : unlessUnseen(unseen);
  }

  /** The order against the trigger is asked first, since that answer serves every event. */
  private Answer liesBetween(Trial trial, int use, int cell, @Nullable Object[] bindings) {
    spend(1);
    int other = row.cellOf(use);
    boolean backward = trial.check.relation.backward();
    orders.doubt = Doubt.VALUE;
    Answer between = key.matches(trial.check, use, bindings);
    if (between != Answer.NO) {
      between =
          between.and(
              orders.before(
                  trial, backward ? other : trial.cell, backward ? trial.cell : other, null));
    }
    return between == Answer.NO
        ? between
        : between.and(orders.before(trial, backward ? cell : other, backward ? other : cell, null));
  }

  private void spend(long events) {
    work += events;
    key.budget.spend(events);
    key.budget.requireTime();
  }

  private Answer inOrder(Answer answer) {
    return unsure(answer, orders.doubt);
  }

  private Answer unlessUnseen(@Nullable Doubt unseen) {
    doubt = doubt == null ? unseen : doubt;
    return unseen == null ? Answer.YES : Answer.UNKNOWN;
  }

  private Answer unsure(Answer answer, Doubt why) {
    if (answer == Answer.UNKNOWN) {
      doubt = Doubt.first(doubt, why);
      doubtsOnlyUnseen = false;
    }
    return answer;
  }
}

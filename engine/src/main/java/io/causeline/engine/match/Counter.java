package io.causeline.engine.match;

import io.causeline.engine.log.Fact;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.order.Answer;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Search;
import io.causeline.engine.state.Cells;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts the events of a key that surely, and that possibly, make a clause's relation true. */
final class Counter {
  private final KeyView view;
  private final Graph graph;
  private final Routes routes;
  private final Search search;
  private final Causes causes;
  private final StepWindow stepWindow;
  private final Coverage coverage;
  private final IntArrayList candidates = new IntArrayList();
  private final Set<@Nullable Object> sureValues = new HashSet<>();
  private final Set<@Nullable Object> possibleValues = new HashSet<>();
  private final Ruling doubts = new Ruling();
  private boolean doubtsOnlyUnseen;
  private Answer best = Answer.NO;
  private LongArrayList path = new LongArrayList();
  private long work;

  Counter(KeyView view, Routes routes, Orders orders, StepWindow stepWindow, Coverage coverage) {
    this.view = view;
    this.graph = orders.graph();
    this.routes = routes;
    this.search = orders.search();
    this.causes = orders.causes();
    this.stepWindow = stepWindow;
    this.coverage = coverage;
  }

  long work() {
    return work;
  }

  /**
   * Returns whether enough events surely count. If not, and enough possibly do, the ruling gets
   * that doubt. For concurrency every event that counts is listed.
   */
  boolean count(Trial trial, Ruling ruling) {
    Clause clause = trial.check.clause;
    gather(trial);
    if (candidates.size() < clause.count()) {
      ruling.unmatched = candidates.isEmpty();
      return false;
    }
    boolean distinct = clause.distinctVariable() != Clause.NONE;
    sureValues.clear();
    possibleValues.clear();
    doubts.reset(0);
    doubtsOnlyUnseen = true;
    int possible = 0;
    for (int at = 0; at < candidates.size(); at++) {
      int cell = candidates.getInt(at);
      int valuesBefore = sureValues.size();
      Answer answer = counts(trial, cell, ruling.state);
      possible += answer == Answer.NO ? 0 : 1;
      if (answer == Answer.YES && (!distinct || sureValues.size() > valuesBefore)) {
        ruling.counted.add(view.cells.record(cell));
        ruling.paths.add(path);
        ruling.settledAt = Math.max(trial.clock, view.cells.clock(cell));
        int sure = distinct ? sureValues.size() : ruling.counted.size();
        if (sure >= clause.count() && clause.relation() != Relation.CONCURRENT_WITH) {
          return true;
        }
      }
    }
    ruling.unmatched = possible == 0;
    if ((distinct ? possibleValues.size() : possible) >= clause.count()) {
      ruling.doubt(doubts.doubt, doubts.cause);
      ruling.looksMatched = doubtsOnlyUnseen;
    }
    return false;
  }

  /** Lists the events in the window, nearest to the trigger first. */
  private void gather(Trial trial) {
    Cells cells = view.cells;
    candidates.clear();
    work += cells.size() / 8;
    long fall = coverage.fall(trial.clock, trial.skew);
    long from = Math.min(trial.from, trial.clock - fall);
    long to = Math.max(trial.to, trial.clock + fall);
    long judgedThrough = fall == 0 ? trial.unmatchedThrough : 0;
    for (int cell = 0; cell < cells.size(); cell++) {
      long clock = cells.clock(cell);
      if (view.isOf(cell, trial.check.target)
          && clock >= from
          && clock <= to
          && cells.record(cell) != trial.record
          && (cells.is(cell, Cells.FRESH) || (!trial.onlyFresh && clock > judgedThrough))) {
        candidates.add(cell);
      }
    }
    if (candidates.size() > 1) {
      work += candidates.size();
      candidates.sort(
          (int one, int other) ->
              Long.compare(
                  Math.abs(cells.clock(one) - trial.clock),
                  Math.abs(cells.clock(other) - trial.clock)));
    }
  }

  private Answer counts(Trial trial, int cell, long state) {
    work++;
    if (!trial.check.needsValues) {
      return relates(trial, cell, Trial.NO_VALUES, state);
    }
    Fact fact = view.fact(cell);
    if (fact == null) {
      possibleValues.add(new Object());
      doubtsOnlyUnseen = false;
      return unsure(Answer.UNKNOWN, coverage.unknownAt(view.cells.clock(cell)), Cause.LOSS);
    }
    best = Answer.NO;
    int variable = trial.check.clause.distinctVariable();
    routes.forEachMatch(
        fact,
        trial.check.target,
        trial.bindings(),
        (matches, bindings) -> {
          Answer answer = relates(trial, cell, bindings, state);
          answer =
              answer == Answer.NO ? answer : answer.and(unsure(matches, Doubt.LOST, Cause.VALUE));
          best = answer == Answer.YES || best == Answer.NO ? answer : best;
          if (variable != Clause.NONE && answer != Answer.NO) {
            possibleValues.add(bindings[variable]);
            if (answer == Answer.YES) {
              sureValues.add(bindings[variable]);
            }
          }
        });
    return best;
  }

  private Answer relates(Trial trial, int cell, @Nullable Object[] bindings, long state) {
    Check check = trial.check;
    long record = view.record(cell);
    long clock = view.cells.clock(cell);
    Doubt ifUnknown = coverage.unknownAt(Math.max(clock, trial.clock));
    Answer answer = unsure(ordered(trial, record, bindings), ifUnknown, Cause.ORDER);
    if (answer != Answer.NO) {
      answer = answer.and(inTime(trial, record, clock));
    }
    if (view.cells.is(trial.cell, Cells.LATE)
        && (check.unless != null || check.closesWithHistory())) {
      // An event that would discount this one may have been dropped before the trigger came.
      answer = answer.and(unsure(Answer.UNKNOWN, Doubt.LOST, Cause.LATE));
    }
    if (answer != Answer.NO && check.hasSteps()) {
      Answer admitted = stepWindow.admits(trial, record, state);
      answer =
          answer.and(
              unsure(
                  admitted, stepWindow.waitsForRecords() ? Doubt.PENDING : ifUnknown, Cause.ORDER));
    }
    if (answer != Answer.NO && check.unless != null) {
      answer = answer.and(uninterrupted(trial, check.unless, cell, bindings, ifUnknown));
    }
    return answer;
  }

  private Answer ordered(Trial trial, long record, @Nullable Object[] bindings) {
    Clause clause = trial.check.clause;
    if (clause.relation() == Relation.CONCURRENT_WITH) {
      Answer notAfter = search.before(trial.record, record, null).not();
      return notAfter == Answer.NO
          ? notAfter
          : notAfter.and(search.before(record, trial.record, null).not());
    }
    long earlier = clause.relation().backward() ? record : trial.record;
    long later = clause.relation().backward() ? trial.record : record;
    Function<Vertex, Answer> through =
        clause.through().isEmpty()
            ? null
            : on -> Route.isAmong(graph, on, clause.through(), bindings);
    boolean causal = clause.relation().causal();
    Answer answer =
        causal ? causes.causes(earlier, later, through) : search.before(earlier, later, through);
    if (answer == Answer.YES && clause.negated()) {
      path = causal ? causes.path() : search.path();
    }
    return answer;
  }

  private Answer inTime(Trial trial, long record, long clock) {
    Check check = trial.check;
    if (check.hasTime()) {
      boolean sure = Math.abs(clock - trial.clock) <= check.clause.withinMicros() - trial.skew;
      return unsure(sure ? Answer.YES : Answer.UNKNOWN, Doubt.LOST, Cause.CLOCK);
    }
    if (!check.closesWithHistory() || check.historyUntil == null) {
      return Answer.YES;
    }
    // An end of history that was not seen would have closed the window before this event.
    Doubt earlierEnd =
        view.unseen(check, check.historyUntil, trial.clock - trial.skew, clock)
            .or(trial.closingDoubt);
    Answer open =
        unsure(earlierEnd == Doubt.NONE ? Answer.YES : Answer.UNKNOWN, earlierEnd, Cause.LOSS);
    if (trial.closingCell == KeyView.NO_CELL) {
      return open;
    }
    long end = view.cells.record(trial.closingCell);
    long endClock = view.cells.clock(trial.closingCell);
    if (clock < endClock - trial.skew
        || record == end
        || search.before(record, end, null) == Answer.YES) {
      return open;
    }
    return search.before(end, record, null) == Answer.YES
        ? Answer.NO
        : unsure(Answer.UNKNOWN, Doubt.LOST, Cause.CLOCK);
  }

  /** Whether no event of the clause's {@code unless} lies between an event and the trigger. */
  private Answer uninterrupted(
      Trial trial, Slot unless, int cell, @Nullable Object[] bindings, Doubt ifUnknown) {
    Cells cells = view.cells;
    boolean backward = trial.check.clause.relation().backward();
    long earlier = backward ? cells.record(cell) : trial.record;
    long later = backward ? trial.record : cells.record(cell);
    long from = Math.min(cells.clock(cell), trial.clock);
    long to = Math.max(cells.clock(cell), trial.clock);
    from -= coverage.fall(from, trial.skew);
    to += coverage.fall(to, trial.skew);
    Answer answer = Answer.YES;
    work += cells.size() / 8;
    for (int other = 0; other < cells.size() && answer != Answer.NO; other++) {
      if (view.isOf(other, unless) && cells.clock(other) >= from && cells.clock(other) <= to) {
        Answer between = matches(trial.check, unless, other, bindings);
        between =
            between == Answer.NO
                ? between
                : between.and(search.before(earlier, view.record(other), null));
        between =
            between == Answer.NO
                ? between
                : between.and(search.before(view.record(other), later, null));
        answer = answer.and(between.not());
      }
    }
    if (answer != Answer.YES) {
      return unsure(answer, ifUnknown, Cause.ORDER);
    }
    Doubt unseen = view.unseen(trial.check, unless, from, to);
    return unsure(unseen == Doubt.NONE ? Answer.YES : Answer.UNKNOWN, unseen, Cause.LOSS);
  }

  private Answer matches(Check check, Slot slot, int cell, @Nullable Object[] bindings) {
    work++;
    if (!check.needsValues) {
      return Answer.YES;
    }
    Fact fact = view.fact(cell);
    Answer[] any = {fact == null ? Answer.UNKNOWN : Answer.NO};
    if (fact != null) {
      routes.forEachMatch(
          fact,
          slot,
          bindings,
          (answer, unused) -> any[0] = any[0] == Answer.YES ? any[0] : answer);
    }
    return any[0];
  }

  private Answer unsure(Answer answer, Doubt doubt, Cause cause) {
    if (answer == Answer.UNKNOWN) {
      doubts.doubt(doubt, cause);
      doubtsOnlyUnseen &= cause == Cause.LOSS;
    }
    return answer;
  }
}

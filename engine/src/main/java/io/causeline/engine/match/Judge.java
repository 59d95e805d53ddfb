package io.causeline.engine.match;

import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.match.Ruling.Verdict;
import io.causeline.engine.order.Answer;
import io.causeline.engine.order.Obstacle;
import io.causeline.engine.state.Cells;
import io.causeline.engine.state.KeyedCells;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;

/**
 * Gives a trigger its verdict, afresh each time, from the events that its key holds. Events that
 * were seen can decide it whatever was lost. Their absence decides it only once the window has
 * closed with nothing missing from it.
 */
final class Judge {
  private final KeyView view;
  private final Counter counter;
  private final StepWindow stepWindow;
  private final Orders orders;
  private final Coverage coverage;
  private final Vertex lastStep = new Vertex();

  Judge(KeyView view, Counter counter, StepWindow stepWindow, Orders orders, Coverage coverage) {
    this.view = view;
    this.counter = counter;
    this.stepWindow = stepWindow;
    this.orders = orders;
    this.coverage = coverage;
  }

  /** When time alone, or the end of its key's history, closes a trigger's window. */
  long closesAt(Check check, long clock) {
    long skew = skew(check, clock);
    int closing = view.closingCell(check, clock - skew);
    long deadline = closing == KeyView.NO_CELL ? check.deadline(clock) : view.cells.clock(closing);
    if (check.clause.relation().backward()) {
      return deadline + coverage.fall(clock, skew);
    }
    return deadline == KeyedCells.NEVER ? deadline : deadline + skew;
  }

  void judge(Trial trial, long state, Ruling ruling) {
    orders.takeObstacle();
    decide(trial, state, ruling);
    Obstacle obstacle = orders.takeObstacle();
    boolean idAbsent =
        trial.check.hasSteps()
            && coverage.hasStepsWithoutId(trial.check.steppedKind(), trial.clock, trial.to);
    ruling.blame(idAbsent ? Obstacle.ID : obstacle);
  }

  private void decide(Trial trial, long state, Ruling ruling) {
    Clause clause = trial.check.clause;
    ruling.reset(state);
    frame(trial);
    ruling.closesAt = trial.to;
    if (counter.count(trial, ruling)) {
      ruling.verdict = clause.negated() ? Verdict.VIOLATED : Verdict.HELD;
      ruling.closed = true;
      return;
    }
    ruling.closed = coverage.frontier() >= trial.to;
    long windowEnd = trial.to == KeyedCells.NEVER ? trial.to : trial.to - trial.skew;
    ruling.settledAt = clause.relation().backward() ? trial.clock : windowEnd;
    long seenTo = Math.min(trial.to, coverage.frontier());
    Doubt closing = trial.closingDoubt;
    if (trial.check.hasSteps()) {
      closing = countSteps(trial, seenTo, ruling);
      seenTo = ruling.steps > clause.withinSteps() ? ruling.settledAt : seenTo;
    } else if (trial.check.closesWithHistory() && trial.check.historyUntil != null) {
      closing =
          closing.or(
              view.unseen(trial.check, trial.check.historyUntil, trial.clock - trial.skew, seenTo));
    }
    doubtUnseenEvents(trial, seenTo, ruling);
    if (ruling.closed) {
      ruling.doubt(trial.closingDoubt, Cause.CLOCK);
      ruling.verdict =
          ruling.doubt != Doubt.NONE
              ? Verdict.IN_DOUBT
              : clause.negated() ? Verdict.HELD : Verdict.VIOLATED;
      return;
    }
    if (!clause.negated()) {
      // An event that may be missing settles nothing yet. A missing end of the window would.
      ruling.doubt = Doubt.NONE;
      boolean onlyUncounted =
          !ruling.stepsKnown && coverage.links(trial.clock, seenTo) != Doubt.LOST;
      ruling.doubt(closing, onlyUncounted ? Cause.ORDER : Cause.LOSS);
    } else if (!ruling.stepsKnown) {
      // Steps that expire uncounted would stretch the window over an event that is allowed.
      ruling.doubt(closing, Cause.ORDER);
    }
    ruling.verdict = ruling.doubt == Doubt.NONE ? Verdict.OPEN : Verdict.IN_DOUBT;
  }

  /** Whether a match that is open could have been settled by something that was not seen. */
  Doubt exposure(Check check, long clock) {
    long skew = skew(check, clock);
    long to = coverage.frontier();
    if (check.clause.negated()) {
      long from =
          check.clause.relation().forward()
              ? clock
              : Math.max(
                  view.earliest(check, check.target, skew),
                  clock - Math.min(clock, check.target.lookBack) - skew);
      return view.unseen(check, check.target, from, to);
    }
    if (check.hasSteps()) {
      return coverage.hasStepsWithoutId(check.steppedKind(), clock, to)
          ? Doubt.LOST
          : coverage.links(clock, to);
    }
    Slot until = check.closesWithHistory() ? check.historyUntil : null;
    return until == null ? Doubt.NONE : view.unseen(check, until, clock - skew, to);
  }

  private long skew(Check check, long clock) {
    return coverage.clocks.skewSince(clock - Math.min(clock, check.target.lookBack));
  }

  private void frame(Trial trial) {
    Check check = trial.check;
    Relation relation = check.clause.relation();
    trial.skew = skew(check, trial.clock);
    trial.from =
        relation.forward()
            ? trial.clock
            : check.hasTime() ? trial.clock - check.clause.withinMicros() - trial.skew : 0;
    trial.to = closesAt(check, trial.clock);
    trial.closingCell = view.closingCell(check, trial.clock - trial.skew);
    if (trial.closingCell != KeyView.NO_CELL
        && view.cells.clock(trial.closingCell) <= trial.clock + trial.skew) {
      long end = view.cells.record(trial.closingCell);
      boolean after =
          end == trial.record || orders.search().before(trial.record, end, null) == Answer.YES;
      trial.closingDoubt = after ? Doubt.NONE : coverage.unknownAt(trial.to);
    }
    if (check.hasSteps()) {
      trial.address = StepWindow.address(check, trial.bindings());
      trial.interrupted =
          view.cells.is(trial.cell, Cells.FLAGGED | Cells.LATE)
              || (view.cells.is(trial.cell, Cells.AGED)
                  && coverage.links(trial.clock, coverage.complete()) == Doubt.LOST);
    }
  }

  /** Closes the window if step N+1 has begun, and returns the doubt that it has done so unseen. */
  private Doubt countSteps(Trial trial, long until, Ruling ruling) {
    Doubt uncounted = stepWindow.count(trial, until, ruling);
    ruling.stepsKnown = uncounted == Doubt.NONE;
    ruling.doubt(uncounted == Doubt.PENDING ? uncounted : Doubt.NONE, Cause.LOSS);
    if (ruling.steps > trial.check.clause.withinSteps()
        && orders.graph().load(ruling.lastStep, lastStep)) {
      ruling.closed = true;
      ruling.settledAt = Math.min(ruling.settledAt, lastStep.clock);
    }
    return uncounted.or(coverage.links(trial.clock, until));
  }

  private void doubtUnseenEvents(Trial trial, long to, Ruling ruling) {
    Check check = trial.check;
    long from = trial.from;
    if (view.cells.is(trial.cell, Cells.LATE)) {
      ruling.doubt(Doubt.LOST, Cause.LATE);
    }
    if (check.clause.relation().forward()) {
      from -= coverage.fall(from, trial.skew);
    } else {
      from = Math.max(from, view.earliest(check, check.target, trial.skew));
    }
    ruling.doubt(view.unseen(check, check.target, from, to), Cause.LOSS);
    if (!check.clause.relation().forward()) {
      ruling.doubt(view.pastInDoubt(check, trial.clock), Cause.HISTORY);
    }
  }
}

package io.causeline.engine.match;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.match.Output.Count;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.match.Ruling.Verdict;
import io.causeline.engine.state.Cells;
import io.causeline.engine.state.KeyedCells;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Takes one trigger through its verdicts and acts on them. A trigger leaves its key only as held,
 * as reported, or under a gap. In a copy that stands by nothing is said, and a trigger stays until
 * the ledger shows that the acting copy is past it.
 */
final class Prosecutor {
  /** In place of a due time: the trigger is done with. */
  static final long DONE = -1;

  /** How often a busy actor's steps are counted. An idle one wakes its matches instead. */
  static final long STEP_POLL_MICROS = 100_000;

  private static final long SUSPECT_RETRY_MICROS = 1_000_000;
  private static final long SUSPECT_KEPT_MICROS = 60_000_000;

  final Excerpts excerpts;
  final Flagger flagger;

  private final KeyView view;
  private final Triggers triggers;
  private final Judge judge;
  private final StepWindow stepWindow;
  private final Reporter reporter;
  private final Coverage coverage;
  private final Output output;
  private final LongSupplier work;
  private final Ruling ruling = new Ruling();

  private long due;
  private long keptUntil;
  private boolean open;
  private boolean violated;
  private long settledAt;

  Prosecutor(
      KeyView view,
      Routes routes,
      Orders orders,
      StepWindow stepWindow,
      Coverage coverage,
      Output output) {
    this.view = view;
    this.stepWindow = stepWindow;
    this.coverage = coverage;
    this.output = output;
    triggers = new Triggers(view, routes, orders.search(), coverage);
    Counter counter = new Counter(view, routes, orders, stepWindow, coverage);
    judge = new Judge(view, counter, stepWindow, orders, coverage);
    Ways ways = new Ways(orders, stepWindow);
    Evidence evidence = new Evidence(view, routes, orders, ways);
    flagger = new Flagger(view, triggers, judge, evidence, coverage, output);
    reporter = new Reporter(view, triggers, evidence, flagger, coverage, output);
    excerpts = new Excerpts(view, triggers, judge, orders, ways);
    work =
        () ->
            triggers.work()
                + counter.work()
                + stepWindow.work()
                + orders.search().work()
                + orders.causes().work();
  }

  long closesAt(Check check, int cell) {
    return judge.closesAt(check, view.cells.clock(cell));
  }

  /** Judges a trigger, and returns when to do so again, or {@link #DONE}. */
  long prosecute(Check check, int cell) {
    Cells cells = view.cells;
    Partition partition = view.partition;
    if (partition.workBudget(check).isSpent(coverage.frontier())) {
      return abandon(check, cell, Cause.BUDGET);
    }
    long workBefore = work.getAsLong();
    // A copy that stood by has let events pass without holding them against this trigger.
    boolean sawAll = !cells.is(cell, Cells.UNSURE);
    boolean paired = cells.is(cell, Cells.JUDGED) && sawAll;
    cells.set(cell, Cells.UNSURE, !partition.acting && check.clause.negated());
    cells.set(cell, Cells.TRIED, true);
    due = KeyedCells.NEVER;
    keptUntil = 0;
    open = false;
    violated = false;
    settledAt = cells.clock(cell);
    List<Trial> trials = triggers.of(check, cell);
    if (!trials.isEmpty()) {
      countOnce(check, cell);
    }
    for (Trial trial : trials) {
      trial.onlyFresh = paired && check.clause.relation() == Relation.CONCURRENT_WITH;
      // The step count has one word, so it is kept only for a trigger with one set of values.
      boolean keepsState =
          trials.size() == 1 && check.earlier.isEmpty() && !cells.is(cell, Cells.SETTLED);
      trial.unmatchedThrough =
          keepsState && sawAll && cells.is(cell, Cells.UNMATCHED)
              ? Stamp.clock(cells.state(cell))
              : 0;
      judge.judge(trial, keepsState ? cells.state(cell) : 0, ruling);
      if (!keepsState
          && check.hasSteps()
          && stepWindow.hasExpired(trial.clock)
          && !cells.is(cell, Cells.SETTLED)) {
        ruling.verdict = Verdict.IN_DOUBT;
        ruling.doubt(Doubt.LOST, Cause.EXPIRED);
      }
      if (keepsState && !ruling.closed && check.clause.relation().forward()) {
        // Where something was missing, an event can still turn up, so nothing is remembered.
        long seenTo = Math.min(coverage.complete(), ruling.closesAt);
        boolean certain = ruling.unmatched && coverage.events(trial.clock, seenTo) == Doubt.NONE;
        long through = certain ? seenTo : trial.unmatchedThrough;
        cells.setState(cell, check.hasSteps() ? ruling.state : Stamp.tick(through, 0));
        cells.set(cell, Cells.UNMATCHED, certain || !check.hasSteps());
      }
      if (cells.is(cell, Cells.SETTLED) && ruling.verdict != Verdict.VIOLATED) {
        upholdIfReported(trial);
      }
      if (ruling.verdict == Verdict.IN_DOUBT && trials.size() == 1 && wasProvedBroken(trial)) {
        ruling.verdict = Verdict.VIOLATED;
      }
      act(trial);
    }
    if (cells.is(cell, Cells.SETTLED)) {
      for (Trial trial : triggers.unproven) {
        ruling.reset(0);
        if (upholdIfReported(trial)) {
          act(trial);
        }
      }
    } else if (triggers.doubts.doubt != Doubt.NONE) {
      doubtTrigger(check, cell);
    }
    partition.workBudget(check).spend(work.getAsLong() - workBefore, coverage.frontier());
    return conclude(check, cell, !trials.isEmpty());
  }

  /** Gives up on a trigger, under a gap. A copy that stands by leaves that to the one that acts. */
  long abandon(Check check, int cell, Cause cause) {
    if (!view.partition.acting && cause == Cause.BUDGET) {
      view.cells.set(cell, Cells.UNSURE, true);
      return coverage.frontier() + SUSPECT_RETRY_MICROS;
    }
    if (!view.cells.is(cell, Cells.SETTLED)) {
      countOnce(check, cell);
      flagger.flagKeyRange(check, cell, cause);
    }
    return DONE;
  }

  /** For a copy that takes over a report, which has to grow. A cell has room for one verdict. */
  private boolean wasProvedBroken(Trial trial) {
    return view.cells.is(trial.cell, Cells.BROKEN)
        && ruling.closed
        && !trial.check.clause.negated()
        && !trial.check.hasSteps()
        && trial.check.earlier.isEmpty();
  }

  /** A report goes on growing even if the records that proved it have expired since. */
  private boolean upholdIfReported(Trial bare) {
    Trial trial = triggers.withValues(bare);
    boolean reported =
        trial != null && view.partition.hasReported(Evidence.reportId(trial, Stamp.NONE));
    if (reported) {
      ruling.verdict = Verdict.VIOLATED;
      ruling.closed = true;
      ruling.settledAt = view.cells.state(bare.cell) - Partition.GROWTH_MICROS;
      ruling.closesAt = Math.min(ruling.closesAt, ruling.settledAt);
    }
    return reported;
  }

  private void act(Trial trial) {
    settledAt = Math.max(settledAt, ruling.closed ? ruling.settledAt : 0);
    if (trial.check.clause.relation() == Relation.CONCURRENT_WITH) {
      ruling.counted.forEach((long partner) -> report(trial, partner));
    }
    switch (ruling.verdict) {
      case HELD -> flagger.clearSuspect(trial);
      case VIOLATED -> {
        report(trial, Stamp.NONE);
        keepUntil(trial.check.clause.negated() ? 0 : ruling.settledAt + Partition.GROWTH_MICROS);
      }
      case IN_DOUBT -> doubt(trial);
      case OPEN -> {}
    }
    if (!ruling.closed) {
      open = true;
      due = Math.min(due, ruling.closesAt);
      if (isCountLost(trial)) {
        awaitLostCount(trial);
      } else if (trial.check.hasSteps()) {
        awaitStep(trial);
      }
    }
  }

  /** Such a match would walk all of a busy actor's steps again at each new one, to no end. */
  private boolean isCountLost(Trial trial) {
    return trial.check.hasSteps()
        && !(ruling.stepsKnown && trial.check.clause.negated())
        && ruling.doubt == Doubt.LOST
        && (!view.partition.acting || view.cells.is(trial.cell, Cells.FLAGGED));
  }

  /** An event that is lost for good may have kept the clause, so no later count can break it. */
  private void awaitLostCount(Trial trial) {
    if (trial.check.clause.negated()
        || !coverage.lostEvents().overlaps(trial.clock, coverage.complete())) {
      retryLater(trial.cell, trial.clock);
    } else if (!view.partition.acting) {
      view.cells.set(trial.cell, Cells.UNSURE, true);
    }
  }

  /** Judges a trigger again in case records have come, ever more rarely. */
  private void retryLater(int cell, long inDoubtSince) {
    open = true;
    view.cells.set(cell, Cells.UNSURE, true);
    long waited = coverage.frontier() - inDoubtSince;
    due = Math.min(due, coverage.frontier() + Math.max(SUSPECT_RETRY_MICROS, waited / 4));
  }

  private long conclude(Check check, int cell, boolean isTrigger) {
    Cells cells = view.cells;
    if (open) {
      boolean endless = check.closesWithHistory() && cells.is(cell, Cells.LATE);
      return endless ? giveUpOnLate(check, cell) : due;
    }
    boolean assumed =
        cells.is(cell, Cells.BROKEN)
            && view.partition.assumed.remove(Keys.combine(cells.record(cell), check.index));
    if (!view.partition.acting) {
      boolean clean = !violated && keptUntil == 0;
      long keptFor = check.clause.negated() ? 0 : Partition.STANDBY_LAG;
      return clean || settledAt + keptFor <= view.partition.covered ? DONE : settledAt + keptFor;
    }
    if (isTrigger
        && !cells.is(cell, Cells.FLAGGED | Cells.SETTLED)
        && settledAt > view.partition.coveredByOthers) {
      output.count(check, violated || cells.is(cell, Cells.BROKEN) ? Count.VIOLATED : Count.HELD);
      if (assumed) {
        output.count(check, Count.ASSUMED);
      }
    }
    if (keptUntil <= coverage.complete()) {
      return DONE;
    }
    cells.set(cell, Cells.SETTLED, true);
    cells.setState(cell, keptUntil);
    return keptUntil;
  }

  /** The end of its history may have come and been dropped, and then nothing would close it. */
  private long giveUpOnLate(Check check, int cell) {
    if (!view.partition.acting || view.partition.isReplayingAt(coverage.frontier())) {
      view.cells.set(cell, Cells.UNSURE, true);
      return due;
    }
    countOnce(check, cell);
    flagger.flag(check, cell, Cause.LATE);
    return DONE;
  }

  private void keepUntil(long time) {
    keptUntil = Math.max(keptUntil, time);
  }

  private void countOnce(Check check, int cell) {
    if (view.partition.acting && !view.cells.is(cell, Cells.JUDGED)) {
      view.cells.set(cell, Cells.JUDGED, true);
      if (view.cells.clock(cell) > view.partition.coveredByOthers) {
        output.count(check, Count.TRIGGERS);
      }
    }
  }

  private void report(Trial bare, long partner) {
    violated = true;
    view.cells.set(bare.cell, Cells.BROKEN, true);
    if (!view.partition.acting) {
      view.cells.set(bare.cell, Cells.UNSURE, true);
      return;
    }
    long waitsFrom = reporter.report(bare, ruling, partner);
    if (waitsFrom != Reporter.WAITS_FOR_NOTHING) {
      await(bare.cell, waitsFrom);
    }
  }

  private void doubt(Trial bare) {
    // For a trigger past what is complete, the start of its history may yet rule a loss out.
    if (ruling.doubt == Doubt.PENDING || bare.clock > coverage.complete()) {
      long ifKnown = ruling.closed ? ruling.settledAt : coverage.complete();
      await(bare.cell, ruling.stepsKnown ? ifKnown : bare.clock);
    } else if (view.cells.is(bare.cell, Cells.SETTLED)) {
      keepUntil(view.cells.state(bare.cell));
    } else if (!view.partition.acting) {
      view.cells.set(bare.cell, Cells.UNSURE, true);
      keepUntil(1);
    } else if (!ruling.closed && view.partition.isReplayingAt(coverage.frontier())) {
      view.cells.set(bare.cell, Cells.UNSURE, true);
      due = Math.min(due, view.partition.coveredByOthers);
    } else if (!ruling.closed || ruling.settledAt > view.partition.coveredByOthers) {
      boolean suspect =
          ruling.closed
              && !bare.check.clause.negated()
              && !ruling.looksMatched
              && ruling.cause != Cause.LATE;
      flagger.flag(bare, ruling.cause, suspect ? flagger.suspect(bare, ruling) : null);
      if (suspect
          && coverage.awaitsSilentNode(bare.from, ruling.settledAt)
          && coverage.frontier() < ruling.settledAt + SUSPECT_KEPT_MICROS) {
        retryLater(bare.cell, ruling.settledAt);
      }
    }
  }

  /** The event may be a trigger with values that were not found. */
  private void doubtTrigger(Check check, int cell) {
    if (triggers.doubts.doubt == Doubt.PENDING || view.cells.clock(cell) > coverage.complete()) {
      await(cell, view.cells.clock(cell));
    } else if (view.partition.acting) {
      countOnce(check, cell);
      flagger.flag(check, cell, triggers.doubts.cause);
    } else {
      view.cells.set(cell, Cells.UNSURE, true);
      keepUntil(1);
      settledAt = Math.max(settledAt, Math.min(closesAt(check, cell), Clause.FOREVER));
    }
  }

  /**
   * Waits for a lagging node, and vouches for no time at which the trigger may have been settled.
   */
  private void await(int cell, long settledFrom) {
    if (!view.cells.is(cell, Cells.SETTLED | Cells.FLAGGED)) {
      view.partition.waitingFrom = Math.min(view.partition.waitingFrom, settledFrom);
    }
    open = true;
    view.cells.set(cell, Cells.UNSURE, true);
    LongArrayList waiting = view.partition.waiting;
    if (waiting.isEmpty() || waiting.topLong() != view.key) {
      waiting.add(view.key);
    }
  }

  private void awaitStep(Trial trial) {
    long latest = stepWindow.latestClock(trial.address);
    if (latest > coverage.frontier()) {
      view.cells.set(trial.cell, Cells.UNSURE, true);
      due = Math.min(due, coverage.frontier() + STEP_POLL_MICROS);
    } else if (!view.cells.is(trial.cell, Cells.WATCHING)
        || !trial.check.earlier.isEmpty()
        || trial.check.trigger.selector.alternatives().size() > 1) {
      view.cells.set(trial.cell, Cells.WATCHING, true);
      output.watches.add(trial.address);
      output.watches.add(view.partition.number);
      output.watches.add(view.key);
    }
  }
}

package io.causeline.engine.match;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.state.Cells;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Reports a violation when it is new or has grown. One that cannot be reported is flagged. */
final class Reporter {
  static final long WAITS_FOR_NOTHING = -1;

  /** However short its chain, a report costs every monitor and reader this much. */
  private static final int EVENTS_CHARGED_MIN = 100;

  /** The heavier a flood, the fewer of its reports are made, so that readers soon reach its gap. */
  private static final int REFUSAL_CHARGE = 5;

  /** Short, since a node that falls silent just before its end adds over 5 s to the wait. */
  private static final long CHAIN_AWAITED_MICROS = 2_000_000;

  private static final LongArrayList TO_BE_SAID_AGAIN = LongArrayList.of(Stamp.UNKNOWN);

  private final KeyView view;
  private final Triggers triggers;
  private final Evidence evidence;
  private final Flagger flagger;
  private final Coverage coverage;
  private final Output output;

  Reporter(
      KeyView view,
      Triggers triggers,
      Evidence evidence,
      Flagger flagger,
      Coverage coverage,
      Output output) {
    this.view = view;
    this.triggers = triggers;
    this.evidence = evidence;
    this.flagger = flagger;
    this.coverage = coverage;
    this.output = output;
  }

  /**
   * For the copy that acts. If the rest of the chain may be on its way from a node that lags,
   * returns the time from which nothing can be vouched for meanwhile.
   *
   * @param partner the other event of a concurrent pair, or {@link Stamp#NONE}
   */
  long report(Trial bare, Ruling ruling, long partner) {
    Partition partition = view.partition;
    Trial trial = triggers.withValues(bare);
    boolean pair = partner != Stamp.NONE;
    long at = pair ? Math.max(bare.clock, evidence.clockOf(partner)) : ruling.settledAt;
    if (at + Partition.STANDBY_LAG <= partition.coveredByOthers) {
      return WAITS_FOR_NOTHING;
    }
    if (trial == null) {
      flagger.flagKeyRange(bare.check, bare.cell, Cause.LOSS);
      return WAITS_FOR_NOTHING;
    }
    String id = Evidence.reportId(trial, partner);
    LongArrayList matches = pair ? LongArrayList.of(partner) : evidence.matches(trial, ruling);
    LongArrayList content = pair ? LongArrayList.of() : matches;
    if (partition.hasSaid(id, content)) {
      return WAITS_FOR_NOTHING;
    }
    if (!partition.hasReported(id) && trial.check.chainBudget.isSpent(coverage.frontier())) {
      trial.check.chainBudget.overspend(REFUSAL_CHARGE / trial.check.shares, coverage.frontier());
      flagger.flag(trial, Cause.FLOOD, null);
      return WAITS_FOR_NOTHING;
    }
    Report report = evidence.report(id, trial, ruling, matches, at);
    if (report != null && !report.complete() && latestClock(report) > coverage.complete()) {
      return awaitChain(trial, report, at);
    }
    partition.said(id, content);
    if (report == null) {
      flagger.flag(trial, Cause.EVIDENCE, null);
    } else {
      say(trial, report);
    }
    return WAITS_FOR_NOTHING;
  }

  private long awaitChain(Trial trial, Report partial, long settledAt) {
    if (view.cells.is(trial.cell, Cells.SETTLED) || view.partition.hasReported(partial.id())) {
      return Long.MAX_VALUE;
    }
    if (coverage.frontier() < settledAt + CHAIN_AWAITED_MICROS) {
      return settledAt;
    }
    view.partition.said(partial.id(), TO_BE_SAID_AGAIN);
    say(trial, partial);
    return Long.MAX_VALUE;
  }

  private void say(Trial trial, Report report) {
    Check check = trial.check;
    if (!report.assumptions().isEmpty()) {
      view.partition.assumed.add(Keys.combine(trial.record, check.index));
    }
    check.chainBudget.spend(
        Math.max(EVENTS_CHARGED_MIN, report.events().size()) / check.shares, coverage.frontier());
    output.reports.add(report);
  }

  private static long latestClock(Report report) {
    return Times.micros(report.events().get(report.events().size() - 1).time());
  }
}

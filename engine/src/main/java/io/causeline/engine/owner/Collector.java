package io.causeline.engine.owner;

import io.causeline.engine.gap.GapBook;
import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.host.Situation;
import io.causeline.engine.judge.partition.Output;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.report.Findings;
import io.causeline.report.Judged;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.Totals;
import io.causeline.report.ViolatedTrigger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Takes from the passes what a turn has given: reports, gaps, counts, progress and questions. */
final class Collector {
  private final Plan plan;
  private final GapBook gaps;
  private final Tally tally;
  private final Questions questions;
  private final LateChecking lateChecking;

  private final HeldVersions heldVersions;

  /**
   * Readers have been told that every violation which was settled by then has a report or a gap.
   */
  private long told;

  Collector(Plan plan, GapBook gaps, Tally tally, Questions questions, LateChecking lateChecking) {
    this.plan = plan;
    this.gaps = gaps;
    this.tally = tally;
    this.questions = questions;
    this.lateChecking = lateChecking;

    heldVersions = new HeldVersions(plan);
  }

  /** {@code latestTold} is a {@code checkedThrough} that may be later than the situation's. */
  Findings collect(List<Partition> all, Situation situation, long latestTold) {
    told =
        Math.max(
            latestTold,
            Math.max(situation.flaggedThrough(), Collections.min(situation.checkedThrough())));
    List<Report> reports = new ArrayList<>();
    List<ViolatedTrigger> violated = new ArrayList<>();
    List<String> cleared = new ArrayList<>();
    Map<Integer, Long> checkedThrough = new HashMap<>();
    Map<Integer, Totals> totals = new HashMap<>();
    Map<Integer, Judged> coverage = new HashMap<>();
    OpenSince openSince = OpenSince.UNKNOWN;

    for (Partition partition : all) {
      partition.coverEndedRules(plan.edition(), situation.openSince(), told, gaps, tally);
      if (partition.debts.isEmpty() && !partition.pass.hasNews) {
        continue;
      }
      partition.pass.hasNews = false;
      collect(partition, partition.pass, situation, reports, violated, cleared);
      long through = partition.pass.vouchesThrough();
      Totals stated = partition.statements.next(partition, through, plan, situation);
      if (stated != null) {
        totals.put(partition.number, stated);
      }
      lateChecking.stopIfOutOfRoom(partition);
      if (partition.latePass != null) {
        collect(partition, partition.latePass, situation, reports, violated, cleared);
        partition.latePass.scope.output.counts.settle(through, plan);
      }
      if (through > partition.covered) {
        partition.covered = through;
        checkedThrough.put(partition.number, through);
        openSince =
            openSince.then(
                partition.census.take(partition.pass.rows, plan, partition.settledThrough()));
        Judged judged = partition.coverage.next(partition, plan, situation);
        if (judged != null) {
          coverage.put(partition.number, judged);
        }
      }
      Pass first = partition.pass;
      lateChecking.review(partition, all, situation.rosterTime());
      if (first.isClosed()) {
        partition.coverage.takeOverLate(situation);
        // The ledger must know what the late pass has opened before a gap is called checked.
        openSince =
            openSince.then(
                partition.census.takeNow(partition.pass.rows, plan, partition.settledThrough()));
      }
    }
    return new Findings(
        reports,
        gaps.take(situation.openLosses(), told),
        cleared,
        checkedThrough,
        tally.take(),
        openSince,
        totals,
        violated,
        heldVersions.take(all, situation),
        coverage);
  }

  private long covered(Partition partition) {
    return Math.max(partition.covered, told);
  }

  private void collect(
      Partition partition,
      Pass pass,
      Situation situation,
      List<Report> reports,
      List<ViolatedTrigger> violated,
      List<String> cleared) {
    for (Waiting key : pass.asking) {
      questions.ask(key, situation);
    }
    pass.asking.clear();
    Output output = pass.scope.output;
    reports.addAll(output.reports);
    violated.addAll(output.violated);
    cleared.addAll(output.cleared);
    if (!pass.scope.isLate && partition.latePass != null && !output.suspected.isEmpty()) {
      dropOutdatedSuspects(output, partition.latePass);
    }
    output.suspected.clear();
    output.reports.clear();
    output.violated.clear();
    output.cleared.clear();
    if (!output.unchecked.isEmpty() || !output.undecided.isEmpty() || !output.unjudged.isEmpty()) {
      collectGaps(partition, pass, situation);
    }
  }

  private void collectGaps(Partition partition, Pass pass, Situation situation) {
    Output output = pass.scope.output;
    long covered = covered(partition);
    long checkedAgainFrom = lateChecking.noteUnchecked(partition, pass, output.unchecked);
    // A replay or a late pass meets triggers that have long had their verdict or their gap.
    long stored = situation.checkedThrough().get(partition.number);
    // The overdue gap stands for the triggers of a partition that is behind, but shows no suspect.
    long shown =
        situation.flaggedThrough() > stored ? Math.max(partition.covered, stored) : covered;
    Predicate<Unchecked> isOld =
        it -> gaps.isCovered(it, it.suspect() == null ? covered : shown, situation.openSince());
    // An earlier pass may have had no doubt, and the match open. It then needs its gap even so.
    output.unchecked.replaceAll(it -> !it.hadGap() && isOld.test(it) ? it.withoutSuspect() : it);
    output.unchecked.removeIf(isOld);
    output.unchecked.removeIf(
        trigger ->
            pass.scope.isLate
                && partition.lackedOnlyInReplay(trigger.node())
                && gaps.isSettled(trigger, partition.adoptedThrough, situation.openSince()));
    // The log may since have dropped the records that decided them, or a node that was cut off
    // may have returned with a loss.
    Predicate<Unchecked> wasDecided =
        trigger ->
            pass.scope.isLate
                && gaps.isSettled(trigger, partition.covered, situation.openSince())
                && partition.firstPassDecided(trigger);
    output.unchecked.removeIf(wasDecided);
    output.undecided.stream()
        .filter(
            it ->
                wasDecided.test(it.trigger())
                    && partition.firstPassSawNoViolationNear(it.trigger()))
        .forEach(output::keepHeld);
    output.undecided.clear();
    // When a clause went, the first pass had judged its matches, lacked them, or flagged them.
    if (pass.scope.isLate || partition.replaysEndedRules(plan.edition())) {
      output.unchecked.removeIf(trigger -> trigger.doubt() == Doubt.REMOVED);
    }
    output.unchecked.forEach(trigger -> gaps.add(trigger, checkedAgainFrom));
    output.unjudged.forEach(
        stretch -> gaps.add(stretch, partition.number, covered, situation.openSince()));
    output.unchecked.clear();
    output.unjudged.clear();
  }

  /**
   * A late pass can be done with a trigger before the first is, and would then never clear it. But
   * if it has the same suspicion, it may have left the showing to the first.
   */
  private void dropOutdatedSuspects(Output first, Pass late) {
    var open = new OpenTriggers(any -> late, plan);
    first.suspected.keySet().removeAll(late.scope.output.suspected.keySet());
    first.unchecked.replaceAll(
        trigger -> {
          Report suspect = trigger.suspect();
          FiledTrigger filed = suspect == null ? null : first.suspected.get(suspect.id());
          return filed != null && open.decidedBy(filed) != 0 ? trigger.withoutSuspect() : trigger;
        });
  }
}

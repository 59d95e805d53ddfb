package io.causeline.engine.owner;

import io.causeline.engine.judge.ClauseAllowances;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.state.RowSurvey;
import io.causeline.engine.state.Rows;
import java.util.BitSet;
import java.util.List;

/**
 * Frees the checks and slots of clauses that have ended, once they are as many as the others. It
 * reads every row, as the end of any clause does anyway.
 */
final class ClauseSweep {
  private final Plan plan;
  private final Jobs jobs;
  private final ClauseAllowances allowances;
  private int keptLast;

  ClauseSweep(Plan plan, Jobs jobs, ClauseAllowances allowances) {
    this.plan = plan;
    this.jobs = jobs;
    this.allowances = allowances;
  }

  /** Call it just before the plan takes another version of the rules. */
  void beforeEdit(List<Partition> partitions) {
    // This edit may use numbers that an earlier one has freed.
    jobs.renewWorkers();
    // The rows of a copy for late checking, and of its pass, may use any slot.
    if (plan.retiredChecks() < 2 * keptLast + Math.max(1, plan.checks().size())
        || partitions.stream().anyMatch(each -> each.latePass != null || !each.debts.isEmpty())) {
      return;
    }
    List<RowSurvey> surveys = jobs.map(partitions, each -> survey(each.pass.rows));
    BitSet counted = new BitSet();
    partitions.forEach(each -> counted.or(each.pass.scope.output.counts.unsettledChecks()));
    plan.freeRetired(
            check -> counted.get(check.index),
            slot -> surveys.stream().anyMatch(survey -> survey.hasSlot(slot.id)))
        .forEach(allowances::forget);
    keptLast = plan.retiredChecks();
  }

  private RowSurvey survey(Rows rows) {
    return RowSurvey.of(rows, rows.keys(), plan.slots().size());
  }
}

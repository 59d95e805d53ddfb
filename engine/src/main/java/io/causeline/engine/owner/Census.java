package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.Visit;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.state.RowSurvey;
import io.causeline.engine.state.Rows;
import io.causeline.report.OpenSince;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds, now and then, a partition's oldest open match of each rule that has no time window. A
 * whole checkpoint reads every row anyway, so a large partition seldom needs a look of its own.
 */
final class Census {
  private static final long MICROS_PER_KEY = 4_000;

  private final int partition;
  private long takenAt;
  private OpenSince unstated = OpenSince.UNKNOWN;

  Census(int partition) {
    this.partition = partition;
  }

  /** What has been found since the last call. All keys have been judged through the given time. */
  OpenSince take(Rows rows, Plan plan, long through) {
    long every = Math.max(Timing.RETRY, rows.size() * MICROS_PER_KEY);
    // Each partition has its own phase, so that no turn counts them all.
    long phase = every * partition / Keys.PARTITIONS;
    if (through >= takenAt + every / 2 && (through + phase) / every != (takenAt + phase) / every) {
      note(survey(rows, plan), plan, through);
    }
    OpenSince found = unstated;
    unstated = OpenSince.UNKNOWN;
    return found;
  }

  OpenSince takeNow(Rows rows, Plan plan, long through) {
    note(survey(rows, plan), plan, through);
    return take(rows, plan, through);
  }

  private static RowSurvey survey(Rows rows, Plan plan) {
    long[] keys = lifelong(plan).isEmpty() ? new long[0] : rows.keysWithTrigger();
    return RowSurvey.of(rows, keys, plan.slots().size());
  }

  /** Takes a survey that has just been made of all rows with a trigger. */
  void note(RowSurvey survey, Plan plan, long through) {
    takenAt = through;
    Map<String, Map<Integer, Long>> byRule = new HashMap<>();
    for (Check check : lifelong(plan)) {
      byRule
          .computeIfAbsent(check.rule.name(), unused -> new HashMap<>())
          .merge(partition, Math.min(through, Visit.oldestOpenTrigger(survey, check)), Math::min);
    }
    unstated = new OpenSince(byRule);
  }

  private static List<Check> lifelong(Plan plan) {
    return plan.checks().stream().filter(it -> it.rule.reachMicros() == Clause.FOREVER).toList();
  }
}

package io.causeline.engine.match;

import io.causeline.engine.EndedRule;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Ids;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** States the gap for what was still unjudged when a rule ended, since checking trails the run. */
final class Endings {
  private final Plan plan;
  private final StepLog log;
  private final Coverage coverage;
  private final Map<String, Gap> unsaid = new LinkedHashMap<>();

  private List<EndedRule> ended = List.of();

  Endings(Plan plan, StepLog log, Coverage coverage) {
    this.plan = plan;
    this.log = log;
    this.coverage = coverage;
  }

  void set(List<EndedRule> rules) {
    ended = List.copyOf(rules);
  }

  /** Call it for a partition that acts, before it states its blankets or vouches for more time. */
  void cover(Partition partition) {
    long coveredBefore = Math.max(partition.covered, partition.endingsThrough);
    for (EndedRule rule : ended) {
      if (rule.endedAt() > coveredBefore) {
        state(rule, firstUnjudged(rule, partition), partition);
        partition.endingsThrough = Math.max(partition.endingsThrough, rule.endedAt());
      }
    }
    partition.judgedRules = partition.isReplayingAt(coverage.frontier()) ? List.of() : plan.rules();
  }

  /** A copy that was judging the rule flags its open matches by key. Any other may lack them. */
  private long firstUnjudged(EndedRule rule, Partition partition) {
    boolean hasOpenMatches =
        partition.blankets.isEmpty()
            && partition.judgedRules.stream().anyMatch(judged -> judged.serial() == rule.serial());
    long from =
        hasOpenMatches
            ? partition.covered
            : Math.max(
                partition.covered - rule.reachMicros(),
                plan.openSince.get(rule.name(), partition.number));
    return Math.max(from, rule.installedAt());
  }

  private void state(EndedRule rule, long from, Partition partition) {
    long to = rule.endedAt();
    if (from > to
        || log.nodes().stream().noneMatch(node -> node.joinedAt <= to && node.endedAt >= from)) {
      return;
    }
    long skew = coverage.clocks.skewSince(from);
    Gap gap =
        new Gap(
            Ids.of("ended", rule.serial(), from < partition.covered),
            List.of(rule.name()),
            Times.instant(from - skew),
            Times.instant(to + skew),
            "the rule was changed, removed or switched off before these triggers were checked",
            null,
            null,
            List.of(partition.number),
            List.of());
    unsaid.merge(gap.id(), gap, Gap::mergedWith);
  }

  List<Gap> take() {
    List<Gap> gaps = List.copyOf(unsaid.values());
    unsaid.clear();
    return gaps;
  }
}

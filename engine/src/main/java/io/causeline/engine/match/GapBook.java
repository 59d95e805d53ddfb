package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.FleetGaps;
import io.causeline.engine.loss.Ids;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers unchecked triggers, and what partitions have missed, into few and narrow gaps. */
final class GapBook {
  private static final long SECOND = 1_000_000;

  private final Plan plan;
  private final Coverage coverage;
  private final FleetGaps fleetGaps;
  private final Map<Subject, TriggerGaps> triggers = new LinkedHashMap<>();
  private final Map<String, Gap> unsaid = new LinkedHashMap<>();

  private record Subject(String rule, Ruling.Cause cause) {}

  GapBook(Plan plan, Coverage coverage, FleetGaps fleetGaps) {
    this.plan = plan;
    this.coverage = coverage;
    this.fleetGaps = fleetGaps;
  }

  void add(Output.Unchecked trigger) {
    Ruling.Cause cause = trigger.cause();
    triggers
        .computeIfAbsent(
            new Subject(trigger.rule(), cause),
            subject -> new TriggerGaps(subject.rule(), cause, coverage, () -> reason(cause)))
        .add(trigger);
  }

  void restate(Gap gap) {
    unsaid.merge(gap.id(), gap, Gap::mergedWith);
  }

  private String reason(Ruling.Cause cause) {
    String culprit =
        cause == Ruling.Cause.NODE_LOSS ? fleetGaps.latestReason(coverage.frontier()) : null;
    return cause.text + (culprit == null ? "" : " (latest loss: " + culprit + ")");
  }

  /**
   * Flags a blanket's triggers, but for each rule only as far back as a violation that is not yet
   * covered can have its trigger.
   */
  void add(
      Blanket blanket, @Nullable Partition partition, @Nullable List<Map<String, Object>> keys) {
    Map<Long, List<String>> rulesByStart = new TreeMap<>();
    for (InstalledRule rule : plan.rules()) {
      long reach = rule.rule().reachMicros() + coverage.clocks.skewSince(0);
      long uncoveredFrom =
          partition == null
              ? 0
              : Math.max(
                  partition.covered - reach,
                  plan.openSince.get(rule.rule().name(), partition.number));
      long from = Math.max(blanket.from(), Math.max(rule.installedAt(), uncoveredFrom));
      if (from <= blanket.to()
          && (blanket.rules().isEmpty() || blanket.rules().contains(rule.rule().name()))) {
        rulesByStart.computeIfAbsent(from, unused -> new ArrayList<>()).add(rule.rule().name());
      }
    }
    rulesByStart.forEach(
        (from, rules) -> {
          String id = Ids.of(blanket.reason(), blanket.node(), rules, blanket.to() / (2 * SECOND));
          long skew = coverage.clocks.skewSince(from);
          Gap gap =
              new Gap(
                  id,
                  rules,
                  Times.instant(from - skew),
                  Times.instant(blanket.to() + skew),
                  blanket.reason(),
                  blanket.node().isEmpty() ? null : List.of(blanket.node()),
                  keys,
                  partition == null ? null : List.of(partition.number),
                  List.of());
          unsaid.merge(id, gap, Gap::mergedWith);
        });
  }

  List<Gap> take() {
    List<Gap> gaps = new ArrayList<>(unsaid.values());
    unsaid.clear();
    triggers.values().removeIf(subject -> !subject.take(gaps));
    return gaps;
  }
}

package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.FleetGaps;
import io.causeline.engine.loss.Ids;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers unchecked triggers, and what partitions have missed, into few and narrow gaps. */
final class GapBook {
  private static final long SECOND = 1_000_000;

  /** Past this many keys in a second, a gap covers all of its rule's triggers in its time. */
  private static final int KEYS_MAX = 1_000;

  private static final int SUSPECTS_MAX = 20;
  private static final int REMEMBERED_MAX = 10_000;

  private final Plan plan;
  private final Coverage coverage;
  private final FleetGaps fleetGaps;
  private final Map<Bucket, Tally> tallies = new LinkedHashMap<>();
  private final Set<Tally> changed = new LinkedHashSet<>();
  private final Map<String, Gap> blankets = new LinkedHashMap<>();

  private record Bucket(String rule, Ruling.Cause cause, long second) {}

  /** The triggers of one bucket. The lists hold only what has not been said yet. */
  private static final class Tally {
    final Bucket bucket;
    final String reason;
    final Set<Map<String, Object>> keys = new LinkedHashSet<>();
    final List<Report> suspects = new ArrayList<>();
    long from = Long.MAX_VALUE;
    long to;
    int keyCount;
    int suspectCount;

    Tally(Bucket bucket, String reason) {
      this.bucket = bucket;
      this.reason = reason;
    }
  }

  GapBook(Plan plan, Coverage coverage, FleetGaps fleetGaps) {
    this.plan = plan;
    this.coverage = coverage;
    this.fleetGaps = fleetGaps;
  }

  void add(Output.Unchecked trigger) {
    Tally tally =
        tallies.computeIfAbsent(
            new Bucket(trigger.rule(), trigger.cause(), trigger.clock() / SECOND), this::open);
    tally.from = Math.min(tally.from, trigger.clock());
    tally.to = Math.max(tally.to, trigger.clock());
    tally.keyCount = trigger.key() == null ? KEYS_MAX + 1 : tally.keyCount + 1;
    if (trigger.key() != null && tally.keyCount <= KEYS_MAX) {
      tally.keys.add(trigger.key());
    }
    if (trigger.suspect() != null && tally.suspectCount++ < SUSPECTS_MAX) {
      tally.suspects.add(trigger.suspect());
    }
    changed.add(tally);
    if (tallies.size() > REMEMBERED_MAX) {
      tallies.remove(tallies.keySet().iterator().next());
    }
  }

  private Tally open(Bucket bucket) {
    String culprit =
        bucket.cause() == Ruling.Cause.LOSS ? fleetGaps.latestReason(coverage.frontier()) : null;
    return new Tally(
        bucket, bucket.cause().text + (culprit == null ? "" : " (latest loss: " + culprit + ")"));
  }

  /**
   * Flags a blanket's triggers, but for each rule only as far back as a violation that is not yet
   * covered can have its trigger.
   */
  void add(Blanket blanket, @Nullable Partition partition) {
    Map<Long, List<String>> rulesByStart = new TreeMap<>();
    for (InstalledRule rule : plan.rules()) {
      long reach = plan.reach(rule) + coverage.clocks.skewSince(0);
      long from =
          Math.max(
              blanket.from(),
              Math.max(rule.installedAt(), partition == null ? 0 : partition.covered - reach));
      if (from <= blanket.to()
          && (blanket.rules().isEmpty() || blanket.rules().contains(rule.rule().name()))) {
        rulesByStart.computeIfAbsent(from, unused -> new ArrayList<>()).add(rule.rule().name());
      }
    }
    rulesByStart.forEach(
        (from, rules) -> {
          String id = Ids.of(blanket.reason(), blanket.node(), rules, blanket.to() / (2 * SECOND));
          Gap gap =
              gap(
                  id,
                  rules,
                  from,
                  blanket.to(),
                  blanket.reason(),
                  blanket.node().isEmpty() ? null : List.of(blanket.node()),
                  null,
                  partition == null ? null : List.of(partition.number),
                  List.of());
          blankets.merge(id, gap, Gap::mergedWith);
        });
  }

  List<Gap> take() {
    List<Gap> gaps = new ArrayList<>(blankets.values());
    blankets.clear();
    for (Tally tally : changed) {
      Bucket bucket = tally.bucket;
      gaps.add(
          gap(
              Ids.of(bucket.rule(), bucket.cause(), bucket.second()),
              List.of(bucket.rule()),
              tally.from,
              tally.to,
              tally.reason,
              null,
              tally.keyCount > KEYS_MAX ? null : List.copyOf(tally.keys),
              null,
              List.copyOf(tally.suspects)));
      tally.keys.clear();
      tally.suspects.clear();
    }
    changed.clear();
    return gaps;
  }

  private Gap gap(
      String id,
      List<String> rules,
      long from,
      long to,
      String reason,
      @Nullable List<String> nodes,
      @Nullable List<Map<String, Object>> keys,
      @Nullable List<Integer> ranges,
      List<Report> suspects) {
    long skew = coverage.clocks.skewSince(from);
    return new Gap(
        id,
        rules,
        Times.instant(from - skew),
        Times.instant(to + skew),
        reason,
        nodes,
        keys,
        ranges,
        suspects);
  }
}

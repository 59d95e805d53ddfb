package io.causeline.ledger;

import io.causeline.ledger.StoredRules.Installed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far back a part of the {@link Overdue} gap must reach, given the partitions that it names.
 */
final class OverdueStarts {
  private final View view;
  private final Map<Integer, Long> reaches;
  private final List<Long> checkedThrough;
  private final long ranUntil;
  private final Map<List<Integer>, Map<String, Long>> found = new HashMap<>();

  OverdueStarts(View view, Map<Integer, Long> reaches, List<Long> checkedThrough) {
    this.view = view;
    this.reaches = reaches;
    this.checkedThrough = checkedThrough;
    ranUntil = lastRunUntil(view);
  }

  /** How far all of these partitions have come. */
  long checked(List<Integer> partitions) {
    return checkedThrough.get(slowest(partitions));
  }

  int slowest(List<Integer> partitions) {
    return Collections.min(partitions, Comparator.comparing(checkedThrough::get));
  }

  /** The earliest start of these rules, or {@link Long#MAX_VALUE} if none needs a gap. */
  long of(List<String> rules, List<Integer> partitions) {
    Map<String, Long> starts = byRule(partitions);
    return rules.stream()
        .mapToLong(rule -> starts.getOrDefault(rule, Long.MAX_VALUE))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** For each rule, its earliest trigger whose violation may have no report or gap yet. */
  Map<String, Long> byRule(List<Integer> partitions) {
    return partitions.isEmpty() ? Map.of() : found.computeIfAbsent(partitions, this::find);
  }

  private Map<String, Long> find(List<Integer> partitions) {
    long checked = checked(partitions);
    List<StoredRules> versions = new ArrayList<>(view.earlierRules());
    versions.add(view.rules());
    List<Integer> latest = view.rules().rules().stream().map(Installed::serial).toList();
    Map<String, Long> starts = new TreeMap<>();
    long endedAt = Long.MAX_VALUE;
    for (int at = versions.size() - 1; at >= 0 && endedAt > checked; at--) {
      long appliedAt = versions.get(at).appliedAt();
      for (Installed rule : versions.get(at).rules()) {
        Long reach = reaches.get(rule.serial());
        // Whatever an edit has kept of a rule is covered with the version before.
        long start = reach != null ? checked - reach : appliedAt > checked ? appliedAt : 0;
        // What is known of open matches is of the rule's latest form.
        if (latest.contains(rule.serial())) {
          start = Math.max(start, oldestOpenMatch(rule.name(), partitions));
        }
        if (rule.on()) {
          starts.merge(rule.name(), Math.max(start, rule.installedAt()), Math::min);
        }
      }
      endedAt = appliedAt;
    }
    starts.values().removeIf(start -> start > ranUntil);
    return starts;
  }

  private long oldestOpenMatch(String rule, List<Integer> partitions) {
    return partitions.stream().mapToLong(it -> view.openSince().get(rule, it)).min().orElse(0);
  }

  /** No trigger is later. */
  private static long lastRunUntil(View view) {
    return view.roster().stream()
        .mapToLong(node -> node.hasEnded() ? node.since() : Long.MAX_VALUE)
        .reduce(view.storage().forgottenNodes().lastEnd(), Math::max);
  }
}

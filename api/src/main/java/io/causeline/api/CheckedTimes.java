package io.causeline.api;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.report.coverage.LeftTriggers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When there was anything to check, and any rule to check it. Outside these times nothing was
 * checked, and yet there is no gap.
 *
 * @param running the times in which some node ran that has not been deleted, earliest first
 * @param removed by rule, the latest few times for which it was installed and then removed
 */
public record CheckedTimes(List<Span> running, Map<String, List<Span>> removed, LeftTriggers left) {
  /** {@code to} is null while it lasts. */
  record Span(Instant from, @Nullable Instant to) {
    static Span of(long from, long to) {
      return new Span(Times.instant(from), to == Long.MAX_VALUE ? null : Times.instant(to));
    }
  }

  public static CheckedTimes of(View view, LeftTriggers left) {
    Map<String, List<Span>> removed = new TreeMap<>();
    for (StoredRules.Removed rule : view.rules().removed()) {
      removed
          .computeIfAbsent(rule.name(), none -> new ArrayList<>())
          .add(Span.of(rule.installedAt(), rule.removedAt()));
    }
    return new CheckedTimes(running(view.roster()), removed, left);
  }

  static List<Span> running(List<NodeState> roster) {
    NavigableMap<Long, Long> ends = new TreeMap<>();
    for (NodeState node : roster) {
      boolean ended =
          node.status() == NodeState.Status.EXITED || node.status() == NodeState.Status.GONE;
      ends.merge(node.joinedAt(), ended ? node.since() : Long.MAX_VALUE, Math::max);
    }
    List<Span> spans = new ArrayList<>();
    while (!ends.isEmpty()) {
      long from = ends.firstKey();
      long to = from;
      while (!ends.isEmpty() && ends.firstKey() <= to) {
        to = Math.max(to, ends.pollFirstEntry().getValue());
      }
      spans.add(Span.of(from, to));
    }
    return spans;
  }
}

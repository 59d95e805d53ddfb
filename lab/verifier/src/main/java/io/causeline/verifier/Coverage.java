package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says which of one rule's triggers a set of gaps leaves unchecked. */
final class Coverage {
  private final Run run;
  private final Rule rule;
  private final List<Span> spans;
  private final List<Map<List<Integer>, Set<List<@Nullable Object>>>> keys;

  /** The latest end of any span up to this one, which tells a look back when to stop. */
  private final long[] reach;

  /** One version of a gap, in the log's time. */
  record Span(Gap gap, long from, long to, long seenAt) {
    static Span of(Gap gap, long clusterAhead, long seenAt) {
      long to = gap.to() == null ? Window.NEVER : Times.micros(gap.to()) - clusterAhead;
      return new Span(gap, Times.micros(gap.from()) - clusterAhead, to, seenAt);
    }
  }

  Coverage(Run run, Rule rule, List<Span> all) {
    this.run = run;
    this.rule = rule;
    spans =
        all.stream()
            .filter(span -> span.gap.rules().contains(rule.name()))
            .sorted(Comparator.comparingLong(Span::from))
            .toList();
    keys = spans.stream().map(this::hashKeys).toList();
    reach = spans.stream().mapToLong(Span::to).toArray();
    for (int i = 1; i < reach.length; i++) {
      reach[i] = Math.max(reach[i], reach[i - 1]);
    }
  }

  /** When a gap that covers the trigger was first seen, or {@link Window#NEVER} if none does. */
  long seenAt(Clause clause, Trigger trigger, long tolerance) {
    long time = run.time(trigger.event());
    long seenAt = Window.NEVER;
    int begun = Ranges.first(0, spans.size(), i -> spans.get(i).from > time + tolerance);
    for (int i = begun - 1; i >= 0 && reach[i] >= time - tolerance; i--) {
      Span span = spans.get(i);
      if (span.to >= time - tolerance && span.seenAt < seenAt && fits(i, clause, trigger)) {
        seenAt = span.seenAt;
      }
    }
    return seenAt;
  }

  /** A gap can list thousands of keys, so they are hashed, by the variables that they name. */
  private Map<List<Integer>, Set<List<@Nullable Object>>> hashKeys(Span span) {
    Map<List<Integer>, Set<List<@Nullable Object>>> hashed = new HashMap<>();
    List<Map<String, Object>> listed = span.gap.keys();
    for (Map<String, Object> key : listed == null ? List.of(Map.<String, Object>of()) : listed) {
      List<Integer> variables = key.keySet().stream().map(rule.variables()::indexOf).toList();
      if (!variables.contains(-1)) {
        List<@Nullable Object> values = new ArrayList<>();
        key.values().forEach(value -> values.add(value == null ? null : Fields.normal(value)));
        hashed.computeIfAbsent(variables, first -> new HashSet<>()).add(values);
      }
    }
    return hashed;
  }

  private boolean fits(int span, Clause clause, Trigger trigger) {
    Gap gap = spans.get(span).gap;
    return (gap.nodes() == null || gap.nodes().contains(run.nodeName(trigger.event())))
        && (gap.keyRanges() == null
            || gap.keyRanges()
                .contains(Keys.partition(rule.name(), values(clause.indexKey(), trigger))))
        && keys.get(span).entrySet().stream()
            .anyMatch(group -> group.getValue().contains(values(group.getKey(), trigger)));
  }

  private static List<@Nullable Object> values(List<Integer> variables, Trigger trigger) {
    List<@Nullable Object> values = new ArrayList<>(variables.size());
    variables.forEach(variable -> values.add(trigger.bindings()[variable]));
    return values;
  }
}

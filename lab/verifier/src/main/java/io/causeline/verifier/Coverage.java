package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says which of one rule's triggers a set of gaps leaves unchecked. */
final class Coverage {
  private final Run run;
  private final Rule rule;
  private final List<Span> spans;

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
      if (span.to >= time - tolerance && span.seenAt < seenAt && fits(span.gap, clause, trigger)) {
        seenAt = span.seenAt;
      }
    }
    return seenAt;
  }

  /** Whether each of these variables has this value in the trigger. */
  static boolean agrees(Rule rule, Map<String, Object> values, Trigger trigger) {
    return values.entrySet().stream()
        .allMatch(
            entry -> {
              int variable = rule.variables().indexOf(entry.getKey());
              return variable >= 0
                  && entry.getValue() != null
                  && Fields.normal(entry.getValue()).equals(trigger.bindings()[variable]);
            });
  }

  private boolean fits(Gap gap, Clause clause, Trigger trigger) {
    return (gap.nodes() == null || gap.nodes().contains(run.nodeName(trigger.event())))
        && (gap.keys() == null || gap.keys().stream().anyMatch(key -> agrees(rule, key, trigger)))
        && (gap.keyRanges() == null || gap.keyRanges().contains(partition(clause, trigger)));
  }

  private int partition(Clause clause, Trigger trigger) {
    List<@Nullable Object> key = new ArrayList<>();
    clause.indexKey().forEach(variable -> key.add(trigger.bindings()[variable]));
    return Keys.partition(rule.name(), key);
  }
}

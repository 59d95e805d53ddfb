package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which of one rule's triggers a set of gaps leaves unchecked. A run can have tens of
 * thousands of gaps, so each is filed under the narrowest thing that it lists: keys, else nodes,
 * else key ranges.
 */
final class Coverage {
  private static final List<Integer> ALL_RANGES =
      IntStream.range(0, Keys.PARTITIONS).boxed().toList();

  private final Run run;
  private final Rule rule;
  private final Hashes hashes;
  private final SpanTree all;

  /** By the variables that a listed key names, then by their values. */
  private final Map<List<Integer>, Map<List<@Nullable Object>, SpanTree>> byKey = new HashMap<>();

  private final Map<String, SpanTree> byNode;
  private final Map<Integer, SpanTree> byRange;

  /**
   * One version of a gap, in the log's time. A closed gap only widens, so only an open version has
   * an end to {@code shownUntil}.
   */
  record Span(Gap gap, long from, long to, long seenAt, long shownUntil) {
    static Span of(Gap gap, long clusterAhead, long seenAt) {
      long to = gap.to() == null ? Window.NEVER : Times.micros(gap.to()) - clusterAhead;
      return new Span(gap, Times.micros(gap.from()) - clusterAhead, to, seenAt, Window.NEVER);
    }
  }

  Coverage(Run run, Rule rule, Hashes hashes, List<Span> ofAllRules) {
    this.hashes = hashes;
    this.run = run;
    this.rule = rule;
    List<Span> spans =
        ofAllRules.stream().filter(span -> span.gap.rules().contains(rule.name())).toList();
    all = new SpanTree(spans);
    Map<List<Integer>, Map<List<@Nullable Object>, List<Span>>> keyed = new HashMap<>();
    Map<String, List<Span>> onNodes = new HashMap<>();
    Map<Integer, List<Span>> inRanges = new HashMap<>();
    for (Span span : spans) {
      Gap gap = span.gap;
      if (gap.keys() != null) {
        gap.keys().forEach(key -> fileByKey(keyed, key, span));
      } else if (gap.nodes() != null) {
        gap.nodes().forEach(node -> file(onNodes, node, span));
      } else if (gap.beforeJoining()) {
        // The log does not say when a node joined. One that ran before an outage could have.
        IntStream.range(0, run.nodes.size())
            .filter(node -> run.firstTime(node) >= span.from)
            .forEach(node -> file(onNodes, run.nodes.get(node).name(), span));
      } else {
        Objects.requireNonNullElse(gap.keyRanges(), ALL_RANGES)
            .forEach(range -> file(inRanges, range, span));
      }
    }
    keyed.forEach((variables, byValues) -> byKey.put(variables, trees(byValues)));
    byNode = trees(onNodes);
    byRange = trees(inRanges);
  }

  /** When a gap that covers the trigger was first seen, or {@link Window#NEVER} if none does. */
  long seenAt(Clause clause, Trigger trigger, long tolerance) {
    return seenAt(clause, trigger, tolerance, false, (span, left) -> true);
  }

  /**
   * Since when a reader has had word of the trigger with no break, who saw its report at this time,
   * or {@link Window#NEVER}. An open gap that closes without the trigger takes its word back.
   */
  long toldSince(Clause clause, Trigger trigger, long tolerance, long reportSeenAt) {
    for (long told = reportSeenAt; ; ) {
      long needed = told - tolerance;
      long earlier =
          seenAt(clause, trigger, tolerance, false, (span, left) -> span.shownUntil >= needed);
      if (earlier >= told) {
        return told;
      }
      told = earlier;
    }
  }

  /** Whether a gap covers the trigger, other than one under which late checking has left none. */
  boolean leavesUnchecked(Clause clause, Trigger trigger, long tolerance) {
    return seenAt(clause, trigger, tolerance, false, (span, left) -> left == null || left > 0)
        != Window.NEVER;
  }

  /** Whether the trigger lies under a gap whose count of late checking, or its lack, passes. */
  boolean covers(
      Clause clause, Trigger trigger, long tolerance, Predicate<@Nullable Long> checkedLate) {
    // A gap for one trigger is only an instant long, so the log's time can miss it.
    BiPredicate<Span, @Nullable Long> counts = (span, left) -> checkedLate.test(left);
    return seenAt(clause, trigger, 0, false, counts) != Window.NEVER
        || seenAt(clause, trigger, tolerance, true, counts) != Window.NEVER;
  }

  boolean listsKeyOf(Clause clause, Trigger trigger, long tolerance) {
    return seenAt(clause, trigger, tolerance, true, (span, left) -> true) != Window.NEVER;
  }

  /**
   * {@code counts} gets a span, and how many triggers late checking has left in the key's range.
   */
  private long seenAt(
      Clause clause,
      Trigger trigger,
      long tolerance,
      boolean byKeyOnly,
      BiPredicate<Span, @Nullable Long> counts) {
    long from = run.recordedAt(trigger.event()) - tolerance;
    long to = from + 2 * tolerance;
    if (!all.overlaps(from, to)) {
      return Window.NEVER;
    }
    String node = run.nodeName(trigger.event());
    List<@Nullable Object> key = new ArrayList<>();
    clause
        .indexKey()
        .forEach(variable -> key.add(hashes.sent(rule, variable, trigger.bindings()[variable])));
    Integer range = Keys.partition(rule.name(), key);
    Predicate<Span> wanted = span -> counts.test(span, span.gap.checkedLate().get(range));
    Predicate<Span> inRange = span -> allows(span.gap.keyRanges(), range) && wanted.test(span);
    Predicate<Span> fits = span -> inRange.test(span) && allows(span.gap.nodes(), node);
    long seenAt = Window.NEVER;
    if (!byKeyOnly) {
      seenAt = filed(byRange, range).firstSeen(from, to, wanted, seenAt);
      seenAt = filed(byNode, node).firstSeen(from, to, inRange, seenAt);
    }
    for (var group : byKey.entrySet()) {
      seenAt =
          filed(group.getValue(), values(group.getKey(), trigger))
              .firstSeen(from, to, fits, seenAt);
    }
    return seenAt;
  }

  private void fileByKey(
      Map<List<Integer>, Map<List<@Nullable Object>, List<Span>>> index,
      Map<String, Object> key,
      Span span) {
    List<Integer> variables = key.keySet().stream().map(rule.variables()::indexOf).toList();
    if (!variables.contains(-1)) {
      List<@Nullable Object> values = new ArrayList<>(key.size());
      key.values().forEach(value -> values.add(value == null ? null : hashes.logged(value)));
      file(index.computeIfAbsent(variables, first -> new HashMap<>()), values, span);
    }
  }

  private static <K> void file(Map<K, List<Span>> index, K under, Span span) {
    index.computeIfAbsent(under, first -> new ArrayList<>(1)).add(span);
  }

  private static <K> Map<K, SpanTree> trees(Map<K, List<Span>> index) {
    Map<K, SpanTree> trees = new HashMap<>();
    index.forEach((under, spans) -> trees.put(under, new SpanTree(spans)));
    return trees;
  }

  private static <K> SpanTree filed(Map<K, SpanTree> index, K under) {
    return index.getOrDefault(under, SpanTree.EMPTY);
  }

  private static <T> boolean allows(@Nullable List<T> listed, T value) {
    return listed == null || listed.contains(value);
  }

  private static List<@Nullable Object> values(List<Integer> variables, Trigger trigger) {
    List<@Nullable Object> values = new ArrayList<>(variables.size());
    variables.forEach(variable -> values.add(trigger.bindings()[variable]));
    return values;
  }
}

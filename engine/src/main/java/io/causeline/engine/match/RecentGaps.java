package io.causeline.engine.match;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The matches that a copy of a partition has lately given up on while they were open. Its snapshot
 * lacks them, or has them as flagged, and the copy may die before their gaps are stored. The
 * ledger's time cannot show that: a third copy, which has them open, moves it on as well.
 */
final class RecentGaps {
  /** A monitor that cannot store its findings stops judging long before this. */
  private static final long STORED_WITHIN_MICROS = 10_000_000;

  private static final String REASON =
      "a monitor had left these triggers unchecked before another took over";

  private final Map<Subject, Span> spans = new LinkedHashMap<>();

  /** As in a {@link Blanket}. */
  private record Subject(List<String> rules, String node) {}

  private record Span(long from, long to, long statedAt) {
    boolean isRecent(long now) {
      return now < statedAt + STORED_WITHIN_MICROS;
    }

    Span then(Span next) {
      return isRecent(next.statedAt)
          ? new Span(Math.min(from, next.from), Math.max(to, next.to), next.statedAt)
          : next;
    }
  }

  void noteTrigger(String rule, long clock, long now) {
    spans.merge(new Subject(List.of(rule), ""), new Span(clock, clock, now), Span::then);
  }

  void note(Blanket blanket, long now) {
    spans.merge(
        new Subject(blanket.rules(), blanket.node()),
        new Span(blanket.from(), blanket.to(), now),
        Span::then);
  }

  /** For the taker of a snapshot to state again. */
  List<Blanket> asBlankets(long now) {
    spans.values().removeIf(span -> !span.isRecent(now));
    List<Blanket> blankets = new ArrayList<>();
    spans.forEach(
        (subject, span) ->
            blankets.add(new Blanket(span.from, span.to, subject.rules, subject.node, REASON)));
    return blankets;
  }
}

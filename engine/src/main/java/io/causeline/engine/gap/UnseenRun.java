package io.causeline.engine.gap;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.PastRule;
import io.causeline.rules.Clause;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A time in which a JVM ran, or may have, with no monitor waiting for it. Nothing orders its events
 * with those of the nodes, so they can decide only the clauses that need no order.
 */
public record UnseenRun(long from, long to) {
  /** The times of the first and the last. */
  public record Triggers(long from, long to) {}

  /**
   * The triggers of other nodes that it could have decided, by a race or by a history's end.
   *
   * @param openSince no earlier match of the rule is open; 0 if that is not known
   */
  public Optional<Triggers> couldDecide(InstalledRule rule, long openSince) {
    return couldDecide(reaches(rule), rule.installedAt(), Long.MAX_VALUE, openSince);
  }

  /** The same for a rule that has ended. If its clauses are unknown, any trigger may be one. */
  public Optional<Triggers> couldDecide(PastRule rule) {
    List<Long> reaches =
        Objects.requireNonNullElse(rule.unorderedReaches(), List.of(Clause.FOREVER));
    return couldDecide(reaches, rule.installedAt(), rule.endedAt(), 0);
  }

  private Optional<Triggers> couldDecide(
      List<Long> reaches, long installedAt, long endedAt, long openSince) {
    long window = reaches.stream().filter(it -> it != Clause.FOREVER).reduce(0L, Math::max);
    long first =
        reaches.contains(Clause.FOREVER) ? Math.min(from - window, openSince) : from - window;
    return reaches.isEmpty()
        ? Optional.empty()
        : Optional.of(new Triggers(Math.max(installedAt, first), Math.min(endedAt, to + window)));
  }

  /** Of the clauses that need no order, and were there by the run's end. */
  private List<Long> reaches(InstalledRule rule) {
    List<Clause> clauses = rule.rule().clauses();
    return IntStream.range(0, clauses.size())
        .filter(at -> clauses.get(at).needsNoOrder())
        .filter(at -> rule.clauses().get(at).installedAt() <= to)
        .mapToObj(at -> clauses.get(at).reachMicros())
        .toList();
  }
}

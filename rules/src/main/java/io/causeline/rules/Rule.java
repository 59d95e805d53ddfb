package io.causeline.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One compiled rule. Its variables are numbered, so a match's bindings are a plain array.
 *
 * @param variables names by index: those of {@code when} first, then the history's own, then each
 *     clause's
 * @param when the sequence of events; the last is the trigger
 * @param thenMicros for each event before the trigger, how soon the next must come, or {@link
 *     Clause#NONE}
 * @param whenTokens the {@code when} without comments or spacing, for report ids
 * @param fingerprint changes when the rule's tokens, or a declaration that it uses, change
 * @param clauseFingerprints in the clauses' order. Each changes only with its clause, the {@code
 *     when}, the history, or a declaration that one of those uses
 * @param text the rule as its author laid it out, with the comments inside it
 * @param labels its own and its file's, by name. Like {@code shadow}, they are in no fingerprint
 * @param shadow whether its reports alert nobody
 * @param unmonitored its own declarations and its file's
 */
public record Rule(
    String name,
    List<String> variables,
    int whenVariableCount,
    @Nullable History history,
    List<Selector> when,
    List<Long> thenMicros,
    String whenTokens,
    List<Clause> clauses,
    String fingerprint,
    List<String> clauseFingerprints,
    String text,
    Map<String, String> labels,
    boolean shadow,
    Unmonitored unmonitored) {
  public Rule {
    variables = List.copyOf(variables);
    when = List.copyOf(when);
    thenMicros = List.copyOf(thenMicros);
    clauses = List.copyOf(clauses);
  }

  public Selector trigger() {
    return when.get(when.size() - 1);
  }

  /** How long before the trigger an event of {@code when} can lie, or {@link Clause#FOREVER}. */
  public long lookBackMicros(int event) {
    List<Long> windows = thenMicros.subList(event, thenMicros.size());
    return windows.contains((long) Clause.NONE)
        ? Clause.FOREVER
        : windows.stream().mapToLong(Long::longValue).sum();
  }

  public Services services() {
    return trigger().services();
  }

  /** How long after its trigger a violation of any clause can be settled. */
  public long reachMicros() {
    return clauses.stream().mapToLong(Clause::reachMicros).max().orElse(0);
  }

  /** Every pattern of the rule, in the order written. */
  public List<Pattern> patterns() {
    return selectors().stream().flatMap(selector -> selector.alternatives().stream()).toList();
  }

  /** The kinds of actor that it names, in patterns or after {@code through}. */
  public List<String> kinds() {
    return Stream.concat(
            patterns().stream().flatMap(it -> Stream.ofNullable(it.actor().kind())),
            clauses.stream().flatMap(Clause::passedKinds))
        .distinct()
        .toList();
  }

  /** Whether an error from {@link Selector#error} is still this rule's. Old ones name no place. */
  public boolean hasPlaceOf(String error) {
    return !error.endsWith("`)")
        || selectors().stream().anyMatch(it -> it.isPlaceOf(error, variables));
  }

  public List<Selector> selectors() {
    List<Selector> selectors = new ArrayList<>();
    if (history != null) {
      selectors.addAll(history.selectors());
    }
    selectors.addAll(when);
    clauses.forEach(clause -> selectors.addAll(clause.selectors()));
    return selectors;
  }
}

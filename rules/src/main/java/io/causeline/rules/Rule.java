package io.causeline.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One compiled rule. Its variables are numbered, so a match's bindings are a plain array.
 *
 * @param variables names by index: those of {@code when} first, then each clause's own, then the
 *     history's own
 * @param when the sequence of events; the last is the trigger
 * @param whenTokens the {@code when} without comments or spacing, for report ids
 * @param fingerprint changes when the rule's tokens, or a declaration that it uses, change
 */
public record Rule(
    String name,
    List<String> variables,
    int whenVariableCount,
    @Nullable History history,
    List<Selector> when,
    String whenTokens,
    List<Clause> clauses,
    String fingerprint) {
  public Rule {
    variables = List.copyOf(variables);
    when = List.copyOf(when);
    clauses = List.copyOf(clauses);
  }

  public Selector trigger() {
    return when.get(when.size() - 1);
  }
}

package io.causeline.rules;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code must} of a rule.
 *
 * @param number its place in the rule, from 1
 * @param text the clause on one line, for people
 * @param tokens the clause without comments or spacing, for report ids
 * @param count how many events, or values of the distinct variable, make the relation true
 * @param distinctVariable the variable whose values are counted, or {@link #NONE}
 * @param withinMicros the inclusive time window, or {@link #NONE}
 * @param withinSteps the step window, or {@link #NONE}
 * @param through the actors that the ordering path may pass through; empty for no limit
 * @param indexKey the history's key if the rule has one; else the variables that every alternative
 *     of every {@code when} selector, of {@code target} and of {@code unless} binds
 */
public record Clause(
    int number,
    String text,
    String tokens,
    Relation relation,
    boolean negated,
    Selector target,
    int count,
    int distinctVariable,
    long withinMicros,
    int withinSteps,
    @Nullable Selector unless,
    List<ActorPattern> through,
    List<Integer> indexKey) {
  public static final int NONE = -1;

  /** Longer than any run, and safe to add to a time. */
  public static final long FOREVER = Long.MAX_VALUE / 4;

  private static final String NEVER = "never";

  public Clause {
    through = List.copyOf(through);
    indexKey = List.copyOf(indexKey);
  }

  /** Whether the clause with this text forbids concurrency. */
  public static boolean isOfPairs(String text) {
    return Collections.indexOfSubList(Source.words(text), List.of("concurrent", "with")) >= 0;
  }

  /** Whether a text differs from this clause's only in its layout. */
  public boolean isSpeltBy(String other) {
    return text.equals(other) || Source.words(text).equals(Source.words(other));
  }

  /**
   * The one clause of a rule that says {@code never}, which every trigger breaks. It has the form
   * of a look back that is as short as can be, so that nothing is kept for it.
   */
  static Clause never(String text, Selector trigger, List<Integer> indexKey) {
    return new Clause(
        1,
        text,
        NEVER,
        Relation.CAUSED_BY,
        false,
        trigger,
        1,
        NONE,
        1,
        NONE,
        null,
        List.of(),
        indexKey);
  }

  /** If so, its relation, target and window mean nothing. */
  public Stream<String> passedKinds() {
    return through.stream().flatMap(actor -> Stream.ofNullable(actor.kind()));
  }

  public boolean isNever() {
    return tokens.equals(NEVER);
  }

  /** Whether it is broken by a match that is missing. */
  public boolean needsMatch() {
    return !negated && !isNever();
  }

  /** How long after its trigger a violation can be settled. */
  public long reachMicros() {
    return relation.backward() ? 0 : withinMicros == NONE ? FOREVER : withinMicros;
  }

  /** Whether an event that is in no order with the trigger can settle it: a race, or an end. */
  public boolean needsNoOrder() {
    return relation == Relation.CONCURRENT_WITH
        || (reachMicros() == FOREVER && withinSteps == NONE);
  }

  /** {@code target}, then {@code unless} if there is one. */
  public List<Selector> selectors() {
    return unless == null ? List.of(target) : List.of(target, unless);
  }
}

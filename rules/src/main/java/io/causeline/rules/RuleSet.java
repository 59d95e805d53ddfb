package io.causeline.rules;

import java.util.List;

/**
 * A compiled rule file.
 *
 * @param shown field paths to show on every message of a chain that has them
 * @param kinds declared actor kinds; the first that fits an actor wins
 * @param hashing what leaves the application only as a keyed hash
 */
public record RuleSet(
    List<String> shown, List<ActorKind> kinds, Hashing hashing, List<Rule> rules) {
  public static final RuleSet EMPTY = new RuleSet(List.of(), List.of(), Hashing.NONE, List.of());

  public RuleSet {
    shown = List.copyOf(shown);
    kinds = List.copyOf(kinds);
    rules = List.copyOf(rules);
  }
}

package io.causeline.rules;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Patterns joined by {@code or}: an event is selected if it matches any of them. */
public record Selector(List<Pattern> alternatives, String text) {
  public Selector {
    alternatives = List.copyOf(alternatives);
  }

  /**
   * A problem that the running system has shown here. It ends when an edit takes this text away.
   */
  public String error(String problem) {
    return problem + " (in `" + text + "`)";
  }

  /** Whether one event can match it with different values. */
  public boolean hasSeveralWays() {
    return alternatives.size() > 1 || alternatives.get(0).readsElements();
  }

  /** The variables that have a value whichever alternative matches, in ascending order. */
  public Set<Integer> alwaysBound() {
    Set<Integer> common = new TreeSet<>(alternatives.get(0).bound());
    alternatives.forEach(pattern -> common.retainAll(pattern.bound()));
    return common;
  }

  /** The variables that at least one alternative binds, in ascending order. */
  public Set<Integer> everBound() {
    Set<Integer> all = new TreeSet<>();
    alternatives.forEach(pattern -> all.addAll(pattern.bound()));
    return all;
  }
}

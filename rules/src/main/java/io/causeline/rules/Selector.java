package io.causeline.rules;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Patterns joined by {@code or}: an event of these services is selected if it matches any of them.
 */
public record Selector(List<Pattern> alternatives, String text, Services services) {
  private static final String PLACE = " (in `";

  public Selector {
    alternatives = List.copyOf(alternatives);
  }

  /**
   * A problem that the running system has shown here. It ends when an edit takes this text away.
   */
  public String error(String problem) {
    return problem + PLACE + text + "`)";
  }

  /** Whether an {@link #error} names this text, but for its spacing and the variables' names. */
  boolean isPlaceOf(String error, List<String> variables) {
    int place = error.indexOf(PLACE) + PLACE.length();
    List<String> then = Source.words(error.substring(place, error.length() - "`)".length()));
    List<String> now = Source.words(text);
    return error.endsWith(error(""))
        || (then.size() == now.size()
            && IntStream.range(0, now.size())
                .allMatch(
                    at ->
                        then.get(at).equals(now.get(at))
                            || (variables.contains(now.get(at)) && mayBeVariable(then, at))));
  }

  /** A field or a class may have a variable's name, but stands in another place. */
  private static boolean mayBeVariable(List<String> words, int at) {
    return words.get(at).matches("(?!(true|false|null|_)$)[\\p{L}_$].*")
        && at > 0
        && !words.get(at - 1).equals(".")
        && (at + 1 == words.size() || !words.get(at + 1).matches("[:.(\\[].*"));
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

  /** The types of message and the kinds of actor that it writes. */
  public Stream<String> names() {
    return alternatives.stream()
        .flatMap(
            it ->
                Stream.concat(Stream.ofNullable(it.actor().kind()), Stream.ofNullable(it.type())));
  }
}

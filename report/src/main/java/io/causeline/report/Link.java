package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** An ordering between two events of a chain, named by their ids. */
public record Link(String from, String to, Kind kind) {

  /**
   * Some events, and all to which links lead from those, taken from their near to their far end.
   */
  public static Set<String> reached(
      Collection<Link> links,
      Collection<String> first,
      Function<Link, String> near,
      Function<Link, String> far) {
    Map<String, List<Link>> byNear = links.stream().collect(Collectors.groupingBy(near));
    Set<String> ids = new HashSet<>(first);
    for (Deque<String> open = new ArrayDeque<>(first); !open.isEmpty(); ) {
      byNear.getOrDefault(open.pop(), List.of()).stream()
          .map(far)
          .filter(ids::add)
          .forEach(open::push);
    }
    return ids;
  }

  /** Why the first event comes before the second. */
  public enum Kind {
    @JsonProperty("message")
    MESSAGE,
    /** Earlier in one actor's or one continuation's own order; other events may lie between. */
    @JsonProperty("same-actor")
    SAME_ACTOR,
    /** From an actor's end to the next event of whoever found it gone. It is never a cause. */
    @JsonProperty("found-gone")
    FOUND_GONE
  }
}

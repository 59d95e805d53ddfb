package io.causeline.report;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One broken clause with its chain. A suspect has the same form.
 *
 * @param clause which of the rule's clauses broke, from 1
 * @param clauseText that clause as its author wrote it
 * @param trigger the id of one of {@code events}
 * @param matches the events that match the clause's pattern: unordered, late or forbidden
 * @param missing the pattern that no event matched, if that is what broke the clause
 * @param complete false if the chain stops short of a root
 * @param assumes "history" if the verdict relies on the rule's history statement
 * @param acknowledgedAt null until the ledger has stored the report
 */
public record Report(
    String id,
    String rule,
    int clause,
    String clauseText,
    String summary,
    Map<String, Object> bindings,
    String trigger,
    List<String> matches,
    @Nullable String missing,
    boolean complete,
    @Nullable String assumes,
    Instant settledAt,
    @Nullable Instant acknowledgedAt,
    List<Event> events,
    List<Link> links) {

  public Report acknowledged(Instant at) {
    return with(at, complete, matches, events, links);
  }

  /** Adds what a later copy of this report knows. No event or link that is already here changes. */
  public Report grownBy(Report later) {
    Map<String, Event> allEvents = new LinkedHashMap<>();
    events.forEach(event -> allEvents.put(event.id(), event));
    later.events.forEach(event -> allEvents.putIfAbsent(event.id(), event));
    return with(
        acknowledgedAt,
        complete
            && (later.complete
                || matches.containsAll(
                    later.matches)), // The other event of a concurrent pair may have reported it as
        // its own.
        union(matches, later.matches).stream().filter(match -> !match.equals(trigger)).toList(),
        List.copyOf(allEvents.values()),
        union(links, later.links));
  }

  static <T> List<T> union(List<T> first, List<T> second) {
    Set<T> all = new LinkedHashSet<>(first);
    all.addAll(second);
    return List.copyOf(all);
  }

  private Report with(
      @Nullable Instant at,
      boolean whole,
      List<String> newMatches,
      List<Event> newEvents,
      List<Link> newLinks) {
    return new Report(
        id,
        rule,
        clause,
        clauseText,
        summary,
        bindings,
        trigger,
        newMatches,
        missing,
        whole,
        assumes,
        settledAt,
        at,
        newEvents,
        newLinks);
  }
}

package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One broken clause with its chain. A suspect has the same form.
 *
 * @param clause which of the rule's clauses broke, from 1
 * @param clauseText that clause as its author wrote it
 * @param trigger the id of one of {@code events}
 * @param matches the events that match the clause's pattern: unordered, late or forbidden
 * @param missing the pattern that no event matched, if that is what broke the clause
 * @param complete false if the chain, as first stored, stops short of a root
 * @param assumes the first of {@code assumptions}
 * @param acknowledgedAt null until the ledger has stored the report
 * @param assumptions what the verdict takes on trust: {@link #HISTORY}, {@link #NO_OUTSIDE_ORDER},
 *     {@link #NO_UNMONITORED_JVM}, {@link #SINGLE_INCARNATION}
 * @param neverMatched true if no event has matched {@code missing} since the rule was installed
 * @param ruleText the rule as it was written then; null in a report of release 0.1.0
 * @param hangsOn only in a suspect, and null in one that a release before 0.6.0 stored
 * @param noLossDiscounted true if it assumes {@link #HISTORY}, and no loss would leave it in doubt
 *     without that
 * @param noRootBetween true if it assumes {@link #NO_OUTSIDE_ORDER}, and that order could only have
 *     entered in the middle of a flow, as when a handler reads a table
 * @param clauseFingerprint that of the {@link InstalledClause}; null in a report of a release
 *     before 0.7.0
 * @param triage given by the ledger
 * @param wallClocksAheadMs what to add to its times to get those of most monitors' wall clocks, as
 *     the ledger knew it at the report's latest change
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
    List<Link> links,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> assumptions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean neverMatched,
    @Nullable String ruleText,
    @Nullable HangsOn hangsOn,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noLossDiscounted,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noRootBetween,
    @Nullable String clauseFingerprint,
    @Nullable Triage triage,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long wallClocksAheadMs) {

  /** The rule's history statement is true. */
  public static final String HISTORY = "history";

  /** Nothing that is not recorded, such as a database, put the two events in order. */
  public static final String NO_OUTSIDE_ORDER = "no outside order";

  /** No JVM without an agent, beyond a call, a topic or a journal, had the event that it lacks. */
  public static final String NO_UNMONITORED_JVM = "no unmonitored JVM";

  /** A node that was declared gone while it was silent had stopped, and did not have the event. */
  public static final String NODES_GONE = "nodes gone";

  /**
   * Only stored reports of release 0.2.0 have this: the entity that owes the event did not also run
   * on a node whose records are missing.
   */
  public static final String SINGLE_INCARNATION = "single incarnation";

  /** The most matches that a report gains after it is acknowledged. */
  private static final int MATCHES_GAINED_MAX = 3;

  public Report {
    // A stored report of release 0.1.0 has only assumes.
    if (assumptions == null || assumptions.isEmpty()) {
      assumptions = assumes == null ? List.of() : List.of(assumes);
    }
  }

  /** A report with no rule text and at most one assumption. */
  public Report(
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
    this(
        id,
        rule,
        clause,
        clauseText,
        summary,
        bindings,
        trigger,
        matches,
        missing,
        complete,
        assumes,
        settledAt,
        acknowledgedAt,
        events,
        links,
        List.of(),
        false,
        null);
  }

  /** A report, or a suspect that is not yet under its gap. */
  public Report(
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
      List<Link> links,
      List<String> assumptions,
      boolean neverMatched,
      @Nullable String ruleText) {
    this(
        id,
        rule,
        clause,
        clauseText,
        summary,
        bindings,
        trigger,
        matches,
        missing,
        complete,
        assumes,
        settledAt,
        acknowledgedAt,
        events,
        links,
        assumptions,
        neverMatched,
        ruleText,
        null,
        false,
        false,
        null,
        null,
        0);
  }

  /** Whether it is sure enough to wake somebody for. */
  public boolean pages() {
    return assumptions.stream()
        .allMatch(
            it ->
                it.equals(NO_UNMONITORED_JVM)
                    || (noLossDiscounted && it.equals(HISTORY))
                    || it.equals(NODES_GONE)
                    || (noRootBetween && it.equals(NO_OUTSIDE_ORDER)));
  }

  public Report hangingOn(HangsOn doubt) {
    return with(acknowledgedAt, complete, matches, events, links, doubt);
  }

  public Report acknowledged(@Nullable Instant at) {
    return with(at, complete, matches, events, links, hangsOn);
  }

  /** Adds the events, links and matches that a later copy knows. Nothing else changes. */
  public Report grownBy(Report later) {
    Map<String, Event> allEvents = new LinkedHashMap<>();
    events.forEach(event -> allEvents.put(event.id(), event));
    later.events.forEach(event -> allEvents.putIfAbsent(event.id(), event));
    // The other event of a concurrent pair may have made the later copy, with this one as its
    // match.
    List<String> allMatches =
        union(matches, later.matches).stream().filter(match -> !match.equals(trigger)).toList();
    return withChain(
        complete, allMatches, List.copyOf(allEvents.values()), union(links, later.links));
  }

  /**
   * As {@link #grownBy}, for a report that has been acknowledged. It gains only matches from after
   * its verdict, until it has three such. The others are left out with their causes.
   */
  public Report grownWhileStored(Report later) {
    List<String> fresh =
        later.matches.stream()
            .filter(match -> !matches.contains(match) && !match.equals(trigger))
            .toList();
    long room = Math.max(0, MATCHES_GAINED_MAX - matchesAfter(settledAt).count());
    List<String> gained =
        later.matchesAfter(settledAt).filter(fresh::contains).limit(room).toList();
    if (gained.isEmpty()) {
      return this;
    }
    return grownBy(gained.size() == fresh.size() ? later : later.leadingTo(gained));
  }

  private Stream<String> matchesAfter(Instant time) {
    return events.stream()
        .filter(event -> event.time().isAfter(time))
        .map(Event::id)
        .filter(matches::contains);
  }

  /**
   * This report with only some of its matches, their causes, and the ways from those to the
   * trigger.
   */
  private Report leadingTo(List<String> kept) {
    Set<String> ids = reached(kept, Link::to, Link::from);
    Set<String> onward = reached(ids, Link::from, Link::to);
    onward.retainAll(reached(List.of(trigger), Link::to, Link::from));
    ids.addAll(onward);
    return withChain(
        complete,
        kept,
        events.stream().filter(event -> ids.contains(event.id())).toList(),
        links.stream()
            .filter(link -> ids.contains(link.from()) && ids.contains(link.to()))
            .toList());
  }

  private Set<String> reached(
      Collection<String> first, Function<Link, String> near, Function<Link, String> far) {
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

  public Report withoutChain() {
    return withChain(complete, matches, List.of(), List.of());
  }

  public Report withChain(
      boolean whole, List<String> newMatches, List<Event> newEvents, List<Link> newLinks) {
    return with(acknowledgedAt, whole, newMatches, newEvents, newLinks, hangsOn);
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
      List<Link> newLinks,
      @Nullable HangsOn doubt) {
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
        newLinks,
        assumptions,
        neverMatched,
        ruleText,
        doubt,
        noLossDiscounted,
        noRootBetween,
        clauseFingerprint,
        triage,
        wallClocksAheadMs);
  }
}

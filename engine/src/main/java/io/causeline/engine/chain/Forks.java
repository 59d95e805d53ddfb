package io.causeline.engine.chain;

import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Search;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds where the causes of one match part from the trigger's, or come after the trigger. */
final class Forks {
  private static final int OWN_RECORDS_MAX = 200;

  private final Graph graph;
  private final Collection<Link> ownLinks;

  /** The match's causes that the report shows. */
  private final List<Placed> latestFirst;

  /** Whether the chains may pass through one actor that could not be recognised. */
  boolean mayLackLink;

  Forks(Graph graph, Collection<Placed> causes, Collection<Link> links, Set<String> shown) {
    this.graph = graph;
    ownLinks = links;
    latestFirst =
        causes.stream()
            .filter(cause -> shown.contains(cause.id()))
            .sorted(Placed.BY_TIME.reversed())
            .toList();
  }

  /**
   * Returns the fork. If it is only on an actor that both chains pass through, it gets its link.
   */
  @Nullable Event link(Event match, List<Placed> triggersCauses, Set<Link> links) {
    Set<String> shared = triggersCauses.stream().map(Placed::id).collect(Collectors.toSet());
    Function<Placed, Optional<Placed>> laterStep =
        cause -> triggersCauses.stream().filter(step -> precedesOnActor(cause, step)).findFirst();
    // The report may leave out a wait that the match's causes, taken alone, would show.
    Set<String> linked = leadingTo(match.id(), links);
    linked.add(match.id());
    Predicate<Placed> isCommon =
        cause ->
            linked.contains(cause.id())
                && (shared.contains(cause.id()) || laterStep.apply(cause).isPresent());
    Placed fork =
        latestFirst.stream()
            .filter(isCommon)
            .findFirst()
            .map(byClock -> latestFrom(byClock, isCommon))
            .orElse(null);
    if (fork != null && !shared.contains(fork.id())) {
      String step = laterStep.apply(fork).orElseThrow().id();
      links.add(new Link(fork.id(), step, Link.Kind.SAME_ACTOR));
    }
    return fork == null ? null : fork.event();
  }

  private boolean precedesOnActor(Placed earlier, Placed later) {
    return earlier.precedesOnActor(later)
        || (earlier.mayPrecedeUnderOtherId(later) && isInOwnPast(earlier.record(), later.record()));
  }

  private boolean isInOwnPast(Vertex earlier, Vertex later) {
    long id = later.previous;
    for (int left = OWN_RECORDS_MAX; id != Stamp.NONE && id != earlier.id; left--) {
      if (Stamp.isRecord(id) && id < earlier.id) {
        return false;
      }
      Vertex at = left == 0 ? null : graph.find(id, Walk.OWN, earlier.clock);
      if (at == null) {
        mayLackLink |= left == 0 || graph.isLost(id, earlier.clock);
        return false;
      }
      id = at.previous;
    }
    return id == earlier.id;
  }

  /** Clocks can tie, or fall at a hand-off or an early read, so the latest may lead to another. */
  private Placed latestFrom(Placed first, Predicate<Placed> isCommon) {
    Vertex record = first.record();
    boolean persists = record.type.event() == EventKind.PERSIST;
    long readEarlyBy = persists ? graph.readEarlyBy(record.clock) : 0;
    long earliest = record.clock - graph.fallSince(record.clock) - readEarlyBy;
    List<Placed> rivals =
        latestFirst.stream()
            .takeWhile(cause -> cause.record().clock >= earliest)
            .filter(cause -> cause.record().id != record.id && isCommon.test(cause))
            .toList();
    Set<String> earlier = rivals.isEmpty() ? Set.of() : leadingTo(first.id(), ownLinks);
    for (Placed rival : rivals) {
      if (!earlier.contains(rival.id())
          && Search.before(graph, record, rival.record().id, null).answer() == Answer.YES) {
        return latestFrom(rival, isCommon);
      }
    }
    return first;
  }

  private static Set<String> leadingTo(String effect, Collection<Link> links) {
    return reachedFrom(
        effect,
        links.stream()
            .map(link -> new Link(link.to(), link.from(), link.kind()))
            .collect(Collectors.groupingBy(Link::from)));
  }

  static Set<String> reachedFrom(String id, Map<String, List<Link>> outOf) {
    Set<String> reached = new HashSet<>();
    ArrayDeque<String> next = new ArrayDeque<>(List.of(id));
    while (!next.isEmpty()) {
      for (Link link : outOf.getOrDefault(next.remove(), List.of())) {
        if (reached.add(link.to())) {
          next.add(link.to());
        }
      }
    }
    return reached;
  }

  /** The trigger's own actor may have gone on to cause the match. */
  void linkIfAfter(Placed trigger, Set<Link> links) {
    latestFirst.stream()
        .filter(
            step ->
                step.record().id == trigger.record().id
                    ? step.index() > 0
                    : precedesOnActor(trigger, step))
        .min(Placed.BY_TIME)
        .ifPresent(step -> links.add(new Link(trigger.id(), step.id(), Link.Kind.SAME_ACTOR)));
  }
}

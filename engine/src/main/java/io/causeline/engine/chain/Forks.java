package io.causeline.engine.chain;

import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Search;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds where the causes of one match part from the trigger's, or come after the trigger. */
final class Forks {
  private static final int OWN_RECORDS_MAX = 200;

  private final Graph graph;
  private final ChainBuilder chain;
  private final Placed match;

  /** The links between the match's causes, in the report or where those are taken alone. */
  private Set<Link> ownLinks;

  /** The match, and its causes that the report shows. */
  private final List<Placed> latestFirst;

  /** Whether the chains may pass through one actor that could not be recognised. */
  boolean mayLackLink;

  /**
   * {@code own} has the match's causes alone. Each of the two chains may leave out a wait that the
   * other shows.
   */
  Forks(Graph graph, ChainBuilder chain, Placed match, ChainBuilder own) {
    this.graph = graph;
    this.chain = chain;
    this.match = match;
    Stream<String> causes = own.inAnyOrder().stream().map(Placed::id);
    ownLinks = own.causeLinks();
    if (own.leavesWaitsOut()) {
      ownLinks = new HashSet<>(ownLinks);
      ownLinks.addAll(chain.causeLinks());
      causes = leadingTo(match.id(), ownLinks).stream();
    }
    latestFirst =
        causes.filter(chain::holds).map(chain::placed).sorted(Placed.BY_TIME.reversed()).toList();
  }

  /**
   * Returns where the causes part. If that is only on an actor that both chains pass through, it
   * gets its link.
   */
  @Nullable Placed link(List<Placed> triggersCauses, boolean mayBeMatch) {
    Set<String> shared = idsOf(triggersCauses);
    Function<Placed, Optional<Placed>> laterStep =
        cause -> triggersCauses.stream().filter(step -> precedesOnActor(cause, step)).findFirst();
    Placed parting =
        latest(
            cause ->
                (mayBeMatch || !cause.id().equals(match.id()))
                    && (shared.contains(cause.id()) || laterStep.apply(cause).isPresent()));
    if (parting != null && !shared.contains(parting.id())) {
      Event step = laterStep.apply(parting).orElseThrow().event();
      chain.link(parting.event(), step, Link.Kind.SAME_ACTOR);
    }
    return parting;
  }

  /** The latest of the match's causes that is among some events. */
  @Nullable Placed latestOf(List<Placed> events) {
    Set<String> shared = idsOf(events);
    return latest(cause -> shared.contains(cause.id()));
  }

  private @Nullable Placed latest(Predicate<Placed> test) {
    Set<String> linked = leadingTo(match.id(), chain.links());
    Predicate<Placed> isCommon = cause -> linked.contains(cause.id()) && test.test(cause);
    return latestFirst.stream()
        .filter(isCommon)
        .findFirst()
        .map(byClock -> latestFrom(byClock, isCommon))
        .orElse(null);
  }

  /**
   * The fork: the application's first send on the way from where the causes part to the match, or
   * else its last one before that way.
   */
  @Nullable Event ownSendFrom(Placed parting) {
    if (BuiltIns.isOwnSend(parting.event())) {
      return parting.event();
    }
    List<Link> links = chain.links();
    Set<String> onWay = Link.reached(links, List.of(parting.id()), Link::from, Link::to);
    onWay.retainAll(leadingTo(match.id(), links));
    List<Placed> sends = latestFirst.stream().filter(it -> BuiltIns.isOwnSend(it.event())).toList();
    List<Placed> sendsOnWay = sends.stream().filter(it -> onWay.contains(it.id())).toList();
    if (sendsOnWay.isEmpty()) {
      Set<String> earlier = leadingTo(parting.id(), links);
      return sends.stream()
          .filter(it -> earlier.contains(it.id()))
          .findFirst()
          .map(Placed::event)
          .orElse(null);
    }
    // Links say which is first, since clocks can tie.
    List<String> followers =
        links.stream()
            .filter(link -> sendsOnWay.stream().anyMatch(it -> it.id().equals(link.from())))
            .map(Link::to)
            .toList();
    Set<String> later = Link.reached(links, followers, Link::from, Link::to);
    return sendsOnWay.stream()
        .filter(it -> !later.contains(it.id()))
        .min(Placed.BY_TIME)
        .map(Placed::event)
        .orElse(null);
  }

  private static Set<String> idsOf(List<Placed> events) {
    return events.stream().map(Placed::id).collect(Collectors.toSet());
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

  /** An event, and all from which links lead to it. */
  static Set<String> leadingTo(String effect, Collection<Link> links) {
    return Link.reached(links, List.of(effect), Link::to, Link::from);
  }

  /** The trigger's own actor may have gone on to cause the match. */
  void linkIfAfter(Placed trigger) {
    latestFirst.stream()
        .filter(
            step ->
                step.record().id == trigger.record().id
                    ? step.index() > 0
                    : precedesOnActor(trigger, step))
        .min(Placed.BY_TIME)
        .ifPresent(step -> chain.link(trigger.event(), step.event(), Link.Kind.SAME_ACTOR));
  }
}

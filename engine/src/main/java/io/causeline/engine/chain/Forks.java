package io.causeline.engine.chain;

import io.causeline.report.Event;
import io.causeline.report.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds where the causes of one match part from the trigger's, or come after the trigger. */
final class Forks {
  /** The match's causes that the report shows, each before its own causes. */
  private final List<Placed> latestFirst = new ArrayList<>();

  /** Clocks can tie, so they order only what the links leave open. */
  Forks(Collection<Placed> causes, Collection<Link> links, Set<String> shown) {
    Map<String, Placed> byId =
        causes.stream().collect(Collectors.toMap(Placed::id, cause -> cause));
    Map<String, List<Link>> into = links.stream().collect(Collectors.groupingBy(Link::to));
    Map<String, Long> effectsLeft =
        links.stream().collect(Collectors.groupingBy(Link::from, Collectors.counting()));
    var ready = new PriorityQueue<Placed>(Placed.BY_TIME.reversed());
    causes.stream().filter(cause -> !effectsLeft.containsKey(cause.id())).forEach(ready::add);
    while (!ready.isEmpty()) {
      Placed next = ready.remove();
      if (shown.contains(next.id())) {
        latestFirst.add(next);
      }
      for (Link link : into.getOrDefault(next.id(), List.of())) {
        if (effectsLeft.merge(link.from(), -1L, Long::sum) == 0) {
          ready.add(byId.get(link.from()));
        }
      }
    }
  }

  /**
   * Returns the fork. If it is only on an actor that both chains pass through, it gets its link.
   */
  @Nullable Event link(
      List<Placed> triggersCauses, Collection<Link> triggersLinks, Set<Link> links) {
    Map<String, List<Link>> outOf =
        triggersLinks.stream().collect(Collectors.groupingBy(Link::from));
    Map<String, Placed> shared =
        triggersCauses.stream().collect(Collectors.toMap(Placed::id, cause -> cause));
    Placed fork = null;
    Placed entry = null;
    Set<String> after = Set.of();
    for (Placed next : latestFirst) {
      // With tied clocks, only the trigger's chain may show that a shared event is later still.
      if (fork != null && !after.contains(next.id())) {
        continue;
      }
      Placed step =
          shared.containsKey(next.id())
              ? next
              : triggersCauses.stream().filter(next::precedesOnActor).findFirst().orElse(null);
      if (step != null) {
        fork = next;
        entry = step;
        after = reachedFrom(step.id(), outOf);
      }
    }
    if (fork != null && entry != null && !shared.containsKey(fork.id())) {
      links.add(new Link(fork.id(), entry.id(), Link.Kind.SAME_ACTOR));
    }
    return fork == null ? null : fork.event();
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
                    : trigger.precedesOnActor(step))
        .min(Placed.BY_TIME)
        .ifPresent(step -> links.add(new Link(trigger.id(), step.id(), Link.Kind.SAME_ACTOR)));
  }
}

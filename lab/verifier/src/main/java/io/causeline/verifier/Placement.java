package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.truth.EventKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Lays a report's chain over the log. Event ids are opaque, so each event starts with every logged
 * event that fits its description, and links narrow that down. A link that no choice makes true is
 * false. For one thread at a time.
 */
final class Placement {
  private final Descriptions descriptions;
  private final Run run;
  private final Map<String, Slot> slots = new LinkedHashMap<>();
  private final Set<Link> standing = new LinkedHashSet<>();
  private final List<String> falsehoods = new ArrayList<>();
  private final UnloggedEvents unlogged;
  private final Report report;

  /**
   * Of twins, such as two reads by one lane, a chain more likely means the one that it must hold.
   */
  private final IntSet causes = new IntOpenHashSet();

  private static final class Slot {
    final Event described;
    final List<Link> links = new ArrayList<>();
    IntArrayList options = new IntArrayList();

    Slot(Event described) {
      this.described = described;
    }
  }

  Placement(Report report, Descriptions descriptions) {
    this.descriptions = descriptions;
    this.report = report;
    run = descriptions.desk().run();
    unlogged = new UnloggedEvents(report, descriptions);
    report.events().stream()
        .filter(event -> !unlogged.holds(event.id()))
        .forEach(event -> slots.put(event.id(), new Slot(event)));
    for (Link link : unlogged.otherLinks()) {
      if (!slots.containsKey(link.from()) || !slots.containsKey(link.to())) {
        falsehoods.add(link + " names an event that the chain lacks");
      } else if (standing.add(link)) {
        slot(link.from()).links.add(link);
        slot(link.to()).links.add(link);
      }
    }
    findOptions();
    slots.values().forEach(this::keepRecipientsRight);
    narrow(standing);
  }

  /** The logged events that this one could still be, the nearest in time first. */
  int[] options(String id) {
    Slot slot = slots.get(id);
    if (slot == null) {
      return new int[0];
    }
    long time = descriptions.time(slot.described);
    long tolerance = descriptions.desk().tolerance();
    return slot.options
        .intStream()
        .boxed()
        .sorted(
            Comparator.<Integer>comparingLong(
                    event -> Math.max(tolerance, Math.abs(run.time(event) - time)))
                .thenComparingLong(event -> -neighboursInLane(slot, run.lane(event)))
                .thenComparing(
                    event ->
                        run.kind(event) == EventKind.WAIT
                            || run.kind(event) == EventKind.ASIDE
                            || (run.kind(event) == EventKind.JOIN && !causes.contains((int) event)))
                .thenComparing(
                    event -> run.kind(event) == EventKind.JOIN && !isLatestWait(slot, event))
                .thenComparingLong(event -> Math.abs(run.time(event) - time)))
        .mapToInt(event -> event)
        .toArray();
  }

  /** Of a thread's equal waits before an event, a chain may show only the latest. */
  private boolean isLatestWait(Slot slot, int wait) {
    return slot.links.stream()
        .filter(link -> link.from().equals(slot.described.id()))
        .flatMapToInt(link -> slot(link.to()).options.intStream())
        .anyMatch(
            later -> {
              var nearestFirst = new IntArrayList();
              run.forEachCause(later, nearestFirst::add);
              return nearestFirst.indexOf(wait) == 0;
            });
  }

  /** Two equal sends of one step differ only in who received them. */
  private void keepRecipientsRight(Slot slot) {
    IntArrayList right =
        keep(
            slot,
            send ->
                slot.described.to().stream()
                    .allMatch(actor -> descriptions.wasReceivedBy(actor, send)));
    slot.options = right.isEmpty() ? slot.options : right;
  }

  /** Tells twins in two incarnations of an entity apart, when the clock cannot. */
  private long neighboursInLane(Slot slot, int lane) {
    return slot.links.stream()
        .filter(link -> link.from().equals(slot.described.id()))
        .filter(link -> link.kind() == Link.Kind.SAME_ACTOR)
        .filter(link -> slot(link.to()).options.intStream().anyMatch(e -> run.lane(e) == lane))
        .count();
  }

  /** Two ids are two events, so one that is settled is no option for another. */
  private void excludeSettled(List<Slot> open) {
    var settled = new IntOpenHashSet();
    slots.values().stream()
        .filter(slot -> slot.options.size() == 1)
        .forEach(slot -> settled.add(slot.options.getInt(0)));
    for (Slot slot : open) {
      IntArrayList free = keep(slot, event -> !settled.contains(event));
      if (!free.isEmpty() && free.size() < slot.options.size()) {
        slot.options = free;
        narrow(slot.links);
        excludeSettled(open);
        return;
      }
    }
  }

  private void findCauses() {
    var pending = new IntArrayList();
    Stream.concat(Stream.of(report.trigger()), report.matches().stream())
        .filter(slots::containsKey)
        .forEach(id -> pending.addAll(slot(id).options));
    while (!pending.isEmpty()) {
      int event = pending.popInt();
      if (causes.add(event)) {
        run.forEachCause(event, pending::add);
      }
    }
  }

  /** Otherwise an earlier read may take this one's join, and leave it only a later wait. */
  private void preferJoinsToWaits(Slot slot) {
    if (descriptions.inActorsOrder(slot.described)
        && slot.options.intStream().anyMatch(event -> run.kind(event) == EventKind.WAIT)
        && slot.options.intStream().map(run::lane).distinct().count() == 1) {
      prefer(
          slot.described.id(),
          event -> run.kind(event) == EventKind.JOIN && causes.contains(event));
    }
  }

  private boolean leadsOn(Slot slot) {
    return slot.options.intStream().anyMatch(event -> neighboursInLane(slot, run.lane(event)) > 0);
  }

  void choose(String id, int event) {
    Slot slot = slot(id);
    if (slot.options.size() > 1) {
      slot.options = IntArrayList.of(event);
      narrow(slot.links);
    }
  }

  /** Among twins that fit an event's time alike, keeps those that pass a test, if any does. */
  void prefer(String id, IntPredicate test) {
    Slot slot = slots.get(id);
    if (slot == null || slot.options.size() < 2) {
      return;
    }
    long time = descriptions.time(slot.described);
    long tolerance = descriptions.desk().tolerance();
    IntArrayList preferred =
        keep(slot, event -> Math.abs(run.time(event) - time) <= tolerance && test.test(event));
    if (!preferred.isEmpty()) {
      slot.options = preferred;
      narrow(slot.links);
    }
  }

  /** Places each receive by its time alone, and not by what a report's chain would have to hold. */
  Placement withReceivesByTime() {
    slots.forEach(
        (id, slot) -> {
          long time = descriptions.time(slot.described);
          slot.options
              .intStream()
              .boxed()
              .min(Comparator.comparingLong(event -> Math.abs(run.time(event) - time)))
              .filter(any -> slot.described.kind() == Event.Kind.RECEIVE)
              .ifPresent(event -> choose(id, event));
        });
    return this;
  }

  /** Settles what is still open, and returns the chain in the log's terms. */
  Chain finish() {
    List<Slot> open = slots.values().stream().filter(slot -> slot.options.size() > 1).toList();
    if (!open.isEmpty()) {
      findCauses();
      excludeSettled(open);
      for (Slot slot : open) {
        int before = slot.options.size();
        preferJoinsToWaits(slot);
        if (slot.options.size() < before) {
          excludeSettled(open);
        }
      }
    }
    Map<String, Integer> events = new HashMap<>();
    var placed = new IntOpenHashSet();
    var placedWrites = new IntOpenHashSet();
    // Most sends carry the time of their step, so the other events are the better guide.
    Comparator<String> sendsLast =
        Comparator.comparing(id -> slot(id).described.kind() == Event.Kind.SEND);
    // Of two twins, the one that leads on in its lane has no choice, so it goes first.
    Comparator<String> order = sendsLast.thenComparing(id -> !leadsOn(slot(id)));
    for (String id : slots.keySet().stream().sorted(order).toList()) {
      if (slot(id).options.size() > 1) {
        excludeSettled(open);
      }
      int[] options = options(id);
      if (options.length == 0) {
        falsehoods.add("the log has no such event as " + slot(id).described);
        continue;
      }
      int event = options[0];
      choose(id, event);
      events.put(id, event);
      if (!(Descriptions.beginsWrite(slot(id).described) ? placedWrites : placed).add(event)) {
        falsehoods.add("the chain has two ids for " + descriptions.desk().fields().describe(event));
      }
    }
    var chain = new Chain(events, falsehoods);
    standing.forEach(link -> chain.addLink(link.from(), link.to()));
    unlogged.bridge(chain);
    return chain;
  }

  private Slot slot(String id) {
    return Objects.requireNonNull(slots.get(id));
  }

  /** Roots and continuations have no step to look up, so they are found through their links. */
  private void findOptions() {
    Deque<Slot> found = new ArrayDeque<>();
    for (Slot slot : slots.values()) {
      if (descriptions.inActorsOrder(slot.described)) {
        slot.options = descriptions.search(slot.described);
        found.add(slot);
      }
    }
    spread(found);
    // Most sends carry the time of an earlier record, so the other events are searched for first.
    for (Slot slot :
        slots.values().stream()
            .sorted(Comparator.comparing(each -> each.described.kind() == Event.Kind.SEND))
            .toList()) {
      if (slot.options.isEmpty() && !descriptions.inActorsOrder(slot.described)) {
        slot.options = descriptions.search(slot.described);
        spread(new ArrayDeque<>(List.of(slot)));
      }
    }
  }

  private void spread(Deque<Slot> found) {
    while (!found.isEmpty()) {
      Slot known = found.remove();
      for (Link link : known.links) {
        boolean forward = link.from().equals(known.described.id());
        Slot next = slot(forward ? link.to() : link.from());
        if (!next.options.isEmpty() || descriptions.inActorsOrder(next.described)) {
          continue;
        }
        IntConsumer offer =
            event -> {
              if (descriptions.fits(next.described, event) && !next.options.contains(event)) {
                next.options.add(event);
              }
            };
        for (int event : known.options.toIntArray()) {
          forEachNeighbour(event, link.kind(), forward, offer);
        }
        if (!next.options.isEmpty()) {
          found.add(next);
        }
      }
    }
  }

  private void forEachNeighbour(int event, Link.Kind kind, boolean forward, IntConsumer offer) {
    if (kind == Link.Kind.SAME_ACTOR) {
      forEachOnStrand(event, offer);
    } else if (kind == Link.Kind.FOUND_GONE) {
      // Its first event is a stop, which needs no link to be found.
      if (forward) {
        run.forEachLinkedFrom(event, finding -> forEachOnStrand(finding, offer));
      }
    } else if (forward) {
      run.forEachLinkedFrom(event, offer);
    } else if (run.received(event) != Run.NONE) {
      offer.accept(run.received(event));
    }
  }

  private void forEachOnStrand(int event, IntConsumer offer) {
    int lane = run.lane(event);
    for (int each = run.laneFirst[lane]; run.onStrand(event) && each < run.laneEnd(lane); each++) {
      offer.accept(each);
    }
  }

  /** Drops each option that leaves a link with no true reading, until none is left to drop. */
  private void narrow(Collection<Link> changed) {
    Deque<Link> pending = new ArrayDeque<>(changed);
    while (!pending.isEmpty()) {
      Link link = pending.remove();
      Slot from = slot(link.from());
      Slot to = slot(link.to());
      if (!standing.contains(link) || from.options.isEmpty() || to.options.isEmpty()) {
        continue;
      }
      IntArrayList sources =
          keep(from, source -> to.options.intStream().anyMatch(t -> holds(link, source, t)));
      IntArrayList targets =
          keep(to, target -> sources.intStream().anyMatch(s -> holds(link, s, target)));
      if (sources.isEmpty()) {
        Fields fields = descriptions.desk().fields();
        standing.remove(link);
        falsehoods.add(
            "no %s link joins %s to %s"
                .formatted(
                    link.kind(),
                    fields.describe(from.options.getInt(0)),
                    fields.describe(to.options.getInt(0))));
      } else {
        update(from, sources, pending);
        update(to, targets, pending);
      }
    }
  }

  private static IntArrayList keep(Slot slot, IntPredicate test) {
    return IntArrayList.toList(slot.options.intStream().filter(test));
  }

  private static void update(Slot slot, IntArrayList options, Deque<Link> pending) {
    if (options.size() < slot.options.size()) {
      slot.options = options;
      pending.addAll(slot.links);
    }
  }

  private boolean holds(Link link, int from, int to) {
    if (link.kind() == Link.Kind.MESSAGE) {
      return run.received(to) == from;
    } else if (link.kind() == Link.Kind.SAME_ACTOR) {
      return from == to ? joinsWriteToItsPersists(link) : isInOwnOrder(from, to);
    }
    var findings = new IntArrayList();
    run.forEachLinkedFrom(from, findings::add);
    return run.kind(from) == EventKind.STOP
        && findings.intStream().anyMatch(finding -> finding == to || isInOwnOrder(finding, to));
  }

  /** The log has one event for both. A chain has two if the record that pairs them was lost. */
  private boolean joinsWriteToItsPersists(Link link) {
    return Descriptions.beginsWrite(slot(link.from()).described)
        && slot(link.to()).described.kind() == Event.Kind.PERSIST;
  }

  private boolean isInOwnOrder(int from, int to) {
    if (run.lane(from) == run.lane(to)) {
      return from < to;
    }
    int life = run.life(from);
    return !run.onStrand(from)
        && !run.onStrand(to)
        && run.sameActor(life, run.life(to))
        && descriptions.desk().order().before(run.laneEnd(life) - 1, run.laneFirst[run.life(to)]);
  }
}

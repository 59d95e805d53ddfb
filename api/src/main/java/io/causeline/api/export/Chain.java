package io.causeline.api.export;

import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.Collectors;

/** A report's chain laid out for reading, and the words for its events. */
public final class Chain {
  private final Report report;
  private final Map<String, Event> byId = new HashMap<>();
  private final Map<String, List<Link>> into;
  private final Map<String, List<Link>> outOf;

  public Chain(Report report) {
    this.report = report;
    report.events().forEach(event -> byId.put(event.id(), event));
    into = report.links().stream().collect(Collectors.groupingBy(Link::to));
    outOf = report.links().stream().collect(Collectors.groupingBy(Link::from));
  }

  /** Each event after all that it is linked from. Clocks only order what the links leave open. */
  public List<Event> events() {
    Map<String, Integer> waitingFor = new HashMap<>();
    var ready =
        new PriorityQueue<Event>(Comparator.comparing(Event::time).thenComparing(Event::id));
    for (Event event : report.events()) {
      waitingFor.put(event.id(), linksInto(event).size());
      if (linksInto(event).isEmpty()) {
        ready.add(event);
      }
    }
    List<Event> ordered = new ArrayList<>();
    while (!ready.isEmpty()) {
      Event next = ready.remove();
      ordered.add(next);
      for (Link link : outOf.getOrDefault(next.id(), List.of())) {
        if (waitingFor.merge(link.to(), -1, Integer::sum) == 0) {
          ready.add(byId.get(link.to()));
        }
      }
    }
    return ordered;
  }

  public List<Link> linksInto(Event event) {
    return into.getOrDefault(event.id(), List.of());
  }

  public Event source(Link link) {
    return Objects.requireNonNull(byId.get(link.from()));
  }

  /** The send that this event receives, if the chain has it. */
  Optional<Event> sendOf(Event event) {
    return linksInto(event).stream()
        .filter(link -> link.kind() == Link.Kind.MESSAGE)
        .findFirst()
        .map(this::source);
  }

  boolean isReceived(Event send) {
    return outOf.getOrDefault(send.id(), List.of()).stream()
        .anyMatch(link -> link.kind() == Link.Kind.MESSAGE);
  }

  /** "trigger" or "match", if the event has a part in the verdict. */
  public Optional<String> part(Event event) {
    if (event.id().equals(report.trigger())) {
      return Optional.of("trigger");
    }
    return report.matches().contains(event.id()) ? Optional.of("match") : Optional.empty();
  }

  /** The event's actor, or what stands in for one. */
  public static String who(Event event) {
    if (event.actor() != null) {
      return event.actor();
    }
    if (event.kind() == Event.Kind.DEAD_LETTER) {
      return "dead letters";
    }
    return event.thread() == null ? "no actor" : "thread " + event.thread();
  }

  /** Such as {@code sends DockRelease(shipment: 4711)}. */
  public static String what(Event event) {
    return (verb(event) + " " + message(event)).strip();
  }

  static String verb(Event event) {
    return switch (event.kind()) {
      case SEND -> "sends";
      case RECEIVE -> "receives";
      case START -> "starts";
      case STOP -> "stops";
      case FAIL -> event.message() == null ? "fails" : "fails with";
      case PERSIST -> "persists";
      case UNHANDLED -> "leaves unhandled";
      case DEAD_LETTER -> "dead letter";
    };
  }

  static String message(Event event) {
    String name = Objects.requireNonNullElse(event.message(), "");
    return event.fields().isEmpty() ? name : name + "(" + values(event.fields()) + ")";
  }

  /** Named values, with text in quotes. */
  public static String values(Map<String, Object> values) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + ": " + Json.MAPPER.valueToTree(entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}

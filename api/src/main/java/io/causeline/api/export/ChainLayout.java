package io.causeline.api.export;

import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.outline.ChainGraph;
import io.causeline.report.outline.Outline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A report's chain as the exports walk it, and the words for its events. */
public final class ChainLayout {
  private final ChainGraph chain;
  private final Outline outline;
  private final Map<String, List<Outline.Path>> into;
  private final Map<String, Outline.Part> parts = new HashMap<>();

  public ChainLayout(Report report, boolean full) {
    chain = new ChainGraph(report.events(), report.links());
    outline = full ? Outline.whole(report) : Outline.of(report);
    into = outline.links().stream().collect(Collectors.groupingBy(Outline.Path::to));
    outline.rows().forEach(row -> row.parts().forEach(it -> parts.putIfAbsent(row.event(), it)));
  }

  public List<Event> events() {
    return chain.events();
  }

  public Event get(String id) {
    return chain.get(id);
  }

  public Outline outline() {
    return outline;
  }

  /** The ways to a shown event from the other shown ones. */
  List<Outline.Path> pathsInto(Event event) {
    return into.getOrDefault(event.id(), List.of());
  }

  /** The receive of a row's send, if that is folded into the row. */
  Optional<Event> foldedReceive(Outline.Row row) {
    return row.folded().stream()
        .map(chain::get)
        .filter(it -> sendOf(it).filter(send -> send.id().equals(row.event())).isPresent())
        .findFirst();
  }

  /** The send that this event receives, if the chain has it. */
  Optional<Event> sendOf(Event event) {
    return chain.linksInto(event).stream()
        .filter(link -> link.kind() == Link.Kind.MESSAGE)
        .findFirst()
        .map(link -> chain.get(link.from()));
  }

  boolean hasShownReceive(Event send) {
    return chain.linksOutOf(send).stream()
        .flatMap(link -> pathsInto(chain.get(link.to())).stream())
        .anyMatch(path -> path.kind() == Outline.Kind.MESSAGE && path.from().equals(send.id()));
  }

  /** Such as "trigger", "match" or "fork", if the event has a part in the verdict. */
  public Optional<String> part(Event event) {
    return Optional.ofNullable(parts.get(event.id())).map(Outline.Part::word);
  }

  /** The line of the event, or those from which it has come at other times; else empty. */
  public static String lines(Event event) {
    if (event.source() != null) {
      return event.source() + (event.caller() == null ? "" : " from " + event.caller());
    }
    return event.usualSources().isEmpty()
        ? ""
        : "usually " + String.join(" or ", event.usualSources());
  }

  /** Such as {@code sends DockRelease(shipment: 4711)}. */
  public static String what(Event event) {
    String to = event.to().isEmpty() ? "" : " to " + String.join(", ", event.to());
    return (verb(event) + " " + message(event)).strip() + to;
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
  public static String values(Map<String, ? extends @Nullable Object> values) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + ": " + Json.MAPPER.valueToTree(entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}

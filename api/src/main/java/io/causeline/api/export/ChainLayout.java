package io.causeline.api.export;

import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A report's chain laid out for reading, and the words for its events. */
public final class ChainLayout {
  private static final int FOLDED_LEAST = 6;
  private static final Duration LONG_BEFORE = Duration.ofSeconds(1);

  /** Null if the events are no report's. */
  private final @Nullable Report report;

  private final List<Event> all;
  private final Set<String> forks;
  private final Map<String, Event> byId = new HashMap<>();
  private final Map<String, List<Link>> into;
  private final Map<String, List<Link>> outOf;

  public ChainLayout(Report report) {
    this(report, report.events(), report.links());
  }

  public ChainLayout(List<Event> events, List<Link> links) {
    this(null, events, links);
  }

  private ChainLayout(@Nullable Report report, List<Event> events, List<Link> links) {
    this.report = report;
    all = events;
    events.forEach(event -> byId.put(event.id(), event));
    into = links.stream().collect(Collectors.groupingBy(Link::to));
    outOf = links.stream().collect(Collectors.groupingBy(Link::from));
    forks = standings().map(Standing::fork).filter(Objects::nonNull).collect(Collectors.toSet());
  }

  /** Each event after all that it is linked from. Clocks only order what the links leave open. */
  public List<Event> events() {
    Map<String, Integer> waitingFor = new HashMap<>();
    var ready =
        new PriorityQueue<Event>(Comparator.comparing(Event::time).thenComparing(Event::id));
    for (Event event : all) {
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

  /** "trigger", "match" or "fork", if the event has a part in the verdict. */
  public Optional<String> part(Event event) {
    if (report != null && event.id().equals(report.trigger())) {
      return Optional.of("trigger");
    }
    if (report != null && report.matches().contains(event.id())) {
      return Optional.of("match");
    }
    return forks.contains(event.id()) ? Optional.of("fork") : Optional.empty();
  }

  /** Whether the match was missing, concurrent or later, in a sentence for each. */
  public List<String> findings() {
    if (report != null && report.missing() != null && report.matches().isEmpty()) {
      return List.of("No event that fits the clause was seen.");
    }
    return standings().map(Standing::text).toList();
  }

  private Stream<Standing> standings() {
    return Stream.ofNullable(report)
        .flatMap(it -> it.matches().stream())
        .map(byId::get)
        .filter(Objects::nonNull)
        .map(Event::standing)
        .filter(Objects::nonNull);
  }

  /**
   * The {@link #events}, each alone in a row, but for what threads waited for long before and for
   * the middle of each loop.
   */
  public List<Row> folded() {
    List<Event> events = events();
    int early = awaitedLongBefore(events);
    List<Row> rows = new ArrayList<>();
    if (early > 0) {
      rows.add(new Row(events.subList(0, early), "that a thread had waited for long before"));
    }
    rows.addAll(withLoopsFolded(events.subList(early, events.size())));
    return rows;
  }

  /** One event, or several with what they have in common. */
  public record Row(List<Event> events, String inCommon) {
    Row(Event alone) {
      this(List.of(alone), "");
    }

    public boolean isFolded() {
      return events.size() > 1;
    }

    public Event first() {
      return events.get(0);
    }

    /** Such as "996 events that repeat those above". */
    public String text() {
      return events.size() + " events " + inCommon;
    }
  }

  /**
   * Counts the first events, if they lead on only through threads' waits and a pause follows. A
   * thread's waits cause all that it sends later, so its start-up would open each of its chains.
   */
  private int awaitedLongBefore(List<Event> events) {
    int count = 0;
    int linksOnward = 0;
    for (int at = 0; at + 1 < events.size() && part(events.get(at)).isEmpty(); at++) {
      Event event = events.get(at);
      linksOnward += isWait(event) ? 0 : outOf.getOrDefault(event.id(), List.of()).size();
      linksOnward -= (int) linksInto(event).stream().filter(it -> !isWait(source(it))).count();
      boolean pause = event.time().plus(LONG_BEFORE).isBefore(events.get(at + 1).time());
      if (isWait(event) && linksOnward == 0 && pause && at + 1 >= FOLDED_LEAST) {
        count = at + 1;
      }
    }
    return count;
  }

  private static boolean isWait(Event event) {
    return event.thread() != null && event.kind() == Event.Kind.RECEIVE;
  }

  /** An event is in a loop's middle if its actor does the same both earlier and later. */
  private List<Row> withLoopsFolded(List<Event> events) {
    Map<String, Long> left =
        events.stream().collect(Collectors.groupingBy(ChainLayout::deed, Collectors.counting()));
    Set<String> seen = new HashSet<>();
    List<Row> rows = new ArrayList<>();
    List<Event> run = new ArrayList<>();
    for (Event event : events) {
      boolean again = left.merge(deed(event), -1L, Long::sum) > 0;
      if (!seen.add(deed(event)) && again && part(event).isEmpty()) {
        run.add(event);
        continue;
      }
      if (run.size() >= FOLDED_LEAST) {
        rows.add(new Row(List.copyOf(run), "that repeat those above"));
      } else {
        run.forEach(alone -> rows.add(new Row(alone)));
      }
      run.clear();
      rows.add(new Row(event));
    }
    return rows;
  }

  private static String deed(Event event) {
    return event.who() + " " + event.kind() + " " + event.message();
  }

  /** The line of the event, or those from which it has come at other times; else empty. */
  public static String lines(Event event) {
    if (event.source() != null) {
      return event.source();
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

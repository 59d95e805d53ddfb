package io.causeline.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.report.Trace;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reports and gaps for tests. */
public final class Samples {
  public static final Instant START = Instant.parse("2027-01-04T10:00:00Z");

  private Samples() {}

  static String traceId(int number) {
    return "0af7%028x".formatted(number);
  }

  /** A request and its release, and an ack that forks off. The dock's clock is behind. */
  public static Report report(int number, String rule, String dock) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("shipment", (long) number);
    fields.put("note", dock);
    List<Event> events =
        List.of(
            event("release", Event.Kind.SEND, "Dock/" + dock, "DockRelease", fields, 2),
            event("got", Event.Kind.RECEIVE, "Dock/" + dock, "Request", fields, 1),
            event("ask", Event.Kind.SEND, "Shipment/" + number, "Request", fields, 5)
                .within(new Trace(traceId(number), "b7ad6b7169203331", true)),
            event("ack", Event.Kind.SEND, "Shipment/" + number, "CaptureAck", fields, 6)
                .from("Shipment.scala:41", null)
                .sentTo(List.of("Ledger/" + dock))
                .asMatch(new Standing(Standing.Order.CONCURRENT, "ask", "It was concurrent.")));
    List<Link> links =
        List.of(
            new Link("ask", "got", Link.Kind.MESSAGE),
            new Link("got", "release", Link.Kind.SAME_ACTOR),
            new Link("ask", "ack", Link.Kind.SAME_ACTOR));
    return new Report(
        id(number),
        rule,
        1,
        "must be preceded by any sends CaptureAck",
        "released early",
        Map.of("s", (long) number),
        "release",
        List.of("ack"),
        "any sends CaptureAck",
        true,
        null,
        START.plusSeconds(number),
        null,
        events,
        links);
  }

  /** A report that takes two things on trust, and has the dock's name wherever a value can be. */
  public static Report doubtful(int number, String dock) {
    Report plain = report(number, "paid", dock);
    return new Report(
        plain.id(),
        plain.rule(),
        plain.clause(),
        plain.clauseText(),
        "Dock " + dock + " released early",
        Map.of("d", dock),
        plain.trigger(),
        plain.matches(),
        plain.missing(),
        true,
        Report.HISTORY,
        plain.settledAt(),
        null,
        plain.events(),
        plain.links(),
        List.of(Report.HISTORY, Report.NO_OUTSIDE_ORDER),
        true,
        "rule paid { when Dock(\"" + dock + "\") sends DockRelease " + plain.clauseText() + " }");
  }

  /** A report whose JSON takes about 300 kB. */
  static Report withLongChain(int number) {
    Report plain = report(number, "long", "D-1");
    List<Event> events =
        IntStream.range(0, 1500)
            .mapToObj(at -> event("e" + at, Event.Kind.SEND, "Dock/D-1", "Pass", Map.of(), at))
            .toList();
    return plain.withChain(
        true,
        plain.matches(),
        Stream.concat(plain.events().stream(), events.stream()).toList(),
        plain.links());
  }

  static Report withKey(int number, Object key) {
    ObjectNode json = Json.MAPPER.valueToTree(report(number, "keyed", "D-1"));
    json.putPOJO("bindings", Map.of("s", key));
    return Json.MAPPER.convertValue(json, Report.class);
  }

  public static String id(int number) {
    return "%032x".formatted(number);
  }

  public static List<Report> reports(int first, int count, String rule) {
    return IntStream.range(first, first + count).mapToObj(it -> report(it, rule, "D-1")).toList();
  }

  public static Gap gap(String id, boolean open, List<String> rules) {
    return new Gap(
        id,
        rules,
        START,
        open ? null : START.plusSeconds(5),
        "a node is silent",
        null,
        null,
        null,
        List.of());
  }

  public static Gap keyedGap(String id, int keys) {
    return gap(id, false, List.of("keyed"))
        .withKeys(
            IntStream.range(0, keys)
                .mapToObj(at -> Map.<String, Object>of("shipment", at))
                .toList());
  }

  private static Event event(
      String id,
      Event.Kind kind,
      String actor,
      String message,
      Map<String, Object> fields,
      int millis) {
    return new Event(
        id,
        kind,
        actor.startsWith("Dock") ? "node-b" : "node-a",
        actor,
        "freight.Actor",
        null,
        1L,
        false,
        message,
        fields,
        START.plusMillis(millis));
  }
}

package io.causeline.api.export;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.Trace;
import io.causeline.report.outline.Outline;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A chain as an OTLP/JSON trace whose id is the report's. Each row of its outline is a span, and
 * the events that are folded into it are that span's events. Its parent is its send, else the
 * latest row that leads to it; other links are span links.
 */
final class Otlp {
  private static final int KIND_INTERNAL = 1;
  private static final int KIND_PRODUCER = 4;
  private static final int KIND_CONSUMER = 5;
  private static final int STATUS_ERROR = 2;

  private final Report report;
  private final ChainLayout chain;

  private Otlp(Report report, boolean full) {
    this.report = report;
    this.chain = new ChainLayout(report, full);
  }

  static ObjectNode of(Report report, boolean full) {
    Otlp trace = new Otlp(report, full);
    ObjectNode request = Json.MAPPER.createObjectNode();
    ArrayNode resources = request.putArray("resourceSpans");
    Map<String, ArrayNode> spansByNode = new HashMap<>();
    for (Outline.Row row : trace.chain.outline().rows()) {
      Event event = trace.chain.get(row.event() == null ? row.folded().get(0) : row.event());
      String run = event.node() + " " + event.version();
      ObjectNode span =
          spansByNode.computeIfAbsent(run, it -> resource(resources, event)).addObject();
      trace.begin(span, row, event);
      if (row.event() == null) {
        trace.linkLine(span, row);
      } else {
        trace.fill(span, event);
        attribute(span, "causeline.note", row.note());
      }
    }
    return request;
  }

  private static ArrayNode resource(ArrayNode resources, Event event) {
    ObjectNode resource = resources.addObject();
    ObjectNode own = resource.putObject("resource");
    attribute(own, "service.name", Objects.requireNonNullElse(event.service(), event.node()));
    attribute(own, "service.version", event.version());
    attribute(own, "service.instance.id", event.node());
    ObjectNode scope = resource.putArray("scopeSpans").addObject();
    scope.putObject("scope").put("name", "causeline");
    return scope.putArray("spans");
  }

  /** A span lasts from the first of its row's events to the last. */
  private void begin(ObjectNode span, Outline.Row row, Event first) {
    List<Event> folded = row.folded().stream().map(chain::get).toList();
    LongSummaryStatistics nanos =
        Stream.concat(Stream.of(first), folded.stream()).mapToLong(Otlp::nanos).summaryStatistics();
    span.put("traceId", report.id()).put("spanId", spanId(first.id()));
    span.put("name", row.event() == null ? row.text() : name(first));
    span.put("kind", row.event() == null ? KIND_INTERNAL : kind(first));
    span.put(
        "startTimeUnixNano", Long.toString(row.event() == null ? nanos.getMin() : nanos(first)));
    span.put("endTimeUnixNano", Long.toString(nanos.getMax()));
    for (Event event : folded) {
      ObjectNode within = span.withArrayProperty("events").addObject();
      within.put("timeUnixNano", Long.toString(nanos(event))).put("name", name(event));
      addFields(within, event);
      linkTrace(span, event);
    }
  }

  private static long nanos(Event event) {
    return Times.micros(event.time()) * 1000;
  }

  private static String name(Event event) {
    String message = Objects.requireNonNullElse(event.message(), "");
    return (event.who() + " " + ChainLayout.verb(event) + " " + message).strip();
  }

  private static void addFields(ObjectNode owner, Event event) {
    event
        .fields()
        .forEach((name, value) -> nullableAttribute(owner, "causeline.field." + name, value));
  }

  /** A line's parent is a shown event that leads into it. */
  private void linkLine(ObjectNode span, Outline.Row line) {
    Set<String> hidden = Set.copyOf(line.folded());
    chain.outline().links().stream()
        .filter(path -> path.via().stream().anyMatch(hidden::contains))
        .findFirst()
        .ifPresent(path -> span.put("parentSpanId", spanId(path.from())));
  }

  private void fill(ObjectNode span, Event event) {
    link(span, event);
    attribute(span, "causeline.actor", event.actor());
    attribute(span, "causeline.path", event.path());
    attribute(span, "causeline.step", event.step());
    attribute(span, "causeline.part", chain.part(event).orElse(null));
    attribute(span, "code.namespace", event.actorClass());
    attribute(span, "causeline.source", event.source());
    attribute(span, "causeline.to", event.to().isEmpty() ? null : String.join(", ", event.to()));
    attribute(
        span, "causeline.standing", event.standing() == null ? null : event.standing().text());
    attribute(span, "thread.name", event.thread());
    addFields(span, event);
    if (event.id().equals(report.trigger())) {
      span.putObject("status").put("code", STATUS_ERROR).put("message", report.summary());
      attribute(span, "causeline.rule", report.rule());
      attribute(span, "causeline.clause", report.clauseText());
      attribute(span, "causeline.missing", report.missing());
      attribute(span, "causeline.why", String.join(" ", chain.outline().why()));
      attribute(span, "causeline.complete", report.complete());
    }
  }

  private void link(ObjectNode span, Event event) {
    Comparator<Outline.Path> latestFirst =
        Comparator.comparing(path -> chain.get(path.from()).time(), Comparator.reverseOrder());
    List<Outline.Path> links =
        chain.pathsInto(event).stream()
            .sorted(
                Comparator.comparing((Outline.Path it) -> it.kind() != Outline.Kind.MESSAGE)
                    .thenComparing(latestFirst))
            .toList();
    for (Outline.Path link : links) {
      if (span.has("parentSpanId")) {
        ObjectNode other = span.withArrayProperty("links").addObject();
        other.put("traceId", report.id()).put("spanId", spanId(link.from()));
      } else {
        span.put("parentSpanId", spanId(link.from()));
      }
    }
    linkTrace(span, event);
  }

  private static void linkTrace(ObjectNode span, Event event) {
    Trace trace = event.trace();
    if (trace != null) {
      ObjectNode traced = span.withArrayProperty("links").addObject();
      traced
          .put("traceId", trace.id())
          .put("spanId", trace.span())
          .put("flags", trace.sampled() ? 1 : 0);
    }
  }

  private static int kind(Event event) {
    return switch (event.kind()) {
      case SEND -> KIND_PRODUCER;
      case RECEIVE -> KIND_CONSUMER;
      default -> KIND_INTERNAL;
    };
  }

  private static String spanId(String eventId) {
    UUID hash = UUID.nameUUIDFromBytes(eventId.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits(hash.getMostSignificantBits());
  }

  private static void attribute(ObjectNode owner, String key, @Nullable Object value) {
    if (value != null) {
      nullableAttribute(owner, key, value);
    }
  }

  /** OTLP writes null as a value with nothing set. */
  private static void nullableAttribute(ObjectNode owner, String key, @Nullable Object value) {
    ObjectNode typed =
        owner.withArrayProperty("attributes").addObject().put("key", key).putObject("value");
    if (value instanceof Boolean flag) {
      typed.put("boolValue", flag);
    } else if (value != null) {
      typed.put(value instanceof Long ? "intValue" : "stringValue", value.toString());
    }
  }
}

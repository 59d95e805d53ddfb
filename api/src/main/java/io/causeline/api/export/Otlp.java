package io.causeline.api.export;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.Trace;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A chain as an OTLP/JSON trace whose id is the report's. Each event is a span at its recorded
 * time. Its parent is its send, else its actor's previous event; other links are span links.
 */
final class Otlp {
  private static final int KIND_INTERNAL = 1;
  private static final int KIND_PRODUCER = 4;
  private static final int KIND_CONSUMER = 5;
  private static final int STATUS_ERROR = 2;

  private final Report report;
  private final ChainLayout chain;

  private Otlp(Report report) {
    this.report = report;
    this.chain = new ChainLayout(report);
  }

  static ObjectNode of(Report report) {
    Otlp trace = new Otlp(report);
    ObjectNode request = Json.MAPPER.createObjectNode();
    ArrayNode resources = request.putArray("resourceSpans");
    Map<String, ArrayNode> spansByNode = new HashMap<>();
    for (Event event : trace.chain.events()) {
      ArrayNode spans =
          spansByNode.computeIfAbsent(event.node(), node -> resource(resources, node));
      trace.fill(spans.addObject(), event);
    }
    return request;
  }

  private static ArrayNode resource(ArrayNode resources, String node) {
    ObjectNode resource = resources.addObject();
    attribute(resource.putObject("resource"), "service.name", node);
    ObjectNode scope = resource.putArray("scopeSpans").addObject();
    scope.putObject("scope").put("name", "causeline");
    return scope.putArray("spans");
  }

  private void fill(ObjectNode span, Event event) {
    String nanos = Long.toString(Times.micros(event.time()) * 1000);
    String message = Objects.requireNonNullElse(event.message(), "");
    span.put("traceId", report.id()).put("spanId", spanId(event.id()));
    span.put("name", (event.who() + " " + ChainLayout.verb(event) + " " + message).strip());
    span.put("kind", kind(event)).put("startTimeUnixNano", nanos).put("endTimeUnixNano", nanos);
    link(span, event);
    attribute(span, "causeline.actor", event.actor());
    attribute(span, "causeline.step", event.step());
    attribute(span, "causeline.part", chain.part(event).orElse(null));
    attribute(span, "code.namespace", event.actorClass());
    attribute(span, "causeline.source", event.source());
    attribute(span, "causeline.to", event.to().isEmpty() ? null : String.join(", ", event.to()));
    attribute(
        span, "causeline.standing", event.standing() == null ? null : event.standing().text());
    attribute(span, "thread.name", event.thread());
    event
        .fields()
        .forEach((name, value) -> nullableAttribute(span, "causeline.field." + name, value));
    if (event.id().equals(report.trigger())) {
      span.putObject("status").put("code", STATUS_ERROR).put("message", report.summary());
      attribute(span, "causeline.rule", report.rule());
      attribute(span, "causeline.clause", report.clauseText());
      attribute(span, "causeline.missing", report.missing());
      attribute(span, "causeline.complete", report.complete());
    }
  }

  private void link(ObjectNode span, Event event) {
    List<Link> links =
        chain.linksInto(event).stream().sorted(Comparator.comparing(Link::kind)).toList();
    for (Link link : links) {
      if (span.has("parentSpanId")) {
        ObjectNode other = span.withArrayProperty("links").addObject();
        other.put("traceId", report.id()).put("spanId", spanId(link.from()));
      } else {
        span.put("parentSpanId", spanId(link.from()));
      }
    }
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

package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.util.JsonFormat;
import io.causeline.api.export.ChainLayout;
import io.causeline.api.export.Export;
import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExportTest {
  private static final String HOSTILE = "x\n%%{init}%%;<b>#1";

  @Test
  void linksOutrankClocks() {
    assertThat(new ChainLayout(Samples.report(1, "paid", "D-1"), true).events())
        .extracting(Event::id)
        .containsExactly("ask", "got", "release", "ack");
  }

  @Test
  void mermaidDrawsMessagesAndKeepsNamesAsText() {
    String diagram = Export.MERMAID.of(Samples.report(1, "paid", HOSTILE));

    assertThat(diagram)
        .contains(
            "participant a0 as Shipment/1 on node-a", "a0->>a1: Request(", "Note over a1: trigger");
    assertThat(diagram).doesNotContain("%", "<", "{");
    assertThat(diagram.lines().skip(1))
        .allMatch(line -> line.matches("  (participant|Note|a\\d->>).*"));
    // The web page's tests give this file to Mermaid itself.
    assertThat(Path.of("src/test/resources/hostile.mmd")).hasContent(diagram);
  }

  @Test
  void officialClassesReadTheOtlpTrace() throws IOException {
    JsonNode json = Json.MAPPER.readTree(Export.OTLP.of(Samples.report(7, "paid", HOSTILE), true));
    // OTLP/JSON departs from protobuf's JSON in one way: ids are hexadecimal, not base64.
    for (String id : List.of("traceId", "spanId", "parentSpanId")) {
      for (JsonNode owner : json.findParents(id)) {
        byte[] bytes = HexFormat.of().parseHex(owner.get(id).asText());
        ((ObjectNode) owner).put(id, Base64.getEncoder().encodeToString(bytes));
      }
    }
    TracesData.Builder trace = TracesData.newBuilder();
    JsonFormat.parser().merge(json.toString(), trace);
    List<Span> sender = trace.getResourceSpans(0).getScopeSpans(0).getSpansList();
    List<Span> dock = trace.getResourceSpans(1).getScopeSpans(0).getSpansList();

    assertThat(sender.get(0).getParentSpanId().size()).isZero();
    assertThat(HexFormat.of().formatHex(sender.get(0).getLinks(0).getTraceId().toByteArray()))
        .isEqualTo(Samples.traceId(7));
    assertThat(dock.get(0).getParentSpanId()).isEqualTo(sender.get(0).getSpanId()).hasSize(8);
    assertThat(dock.get(1).getParentSpanId()).isEqualTo(dock.get(0).getSpanId());
    assertThat(dock.get(1).getName()).isEqualTo("Dock/" + HOSTILE + " sends DockRelease");
    assertThat(dock.get(1).getStatus().getMessage()).isEqualTo("released early");
    assertThat(HexFormat.of().formatHex(dock.get(1).getTraceId().toByteArray()))
        .isEqualTo(Samples.id(7));
  }

  @Test
  void aLongChainIsFoldedUnlessItIsAskedForInFull() throws IOException {
    Report report = relayed(300);
    String diagram = Export.MERMAID.of(report);
    JsonNode spans = Json.MAPPER.readTree(Export.OTLP.of(report)).findValue("spans");
    List<String> ids = spans.findValuesAsText("spanId");

    assertThat(diagram.lines()).hasSizeLessThan(60);
    assertThat(diagram).contains("trigger - receives Pass", "Folded - ", "-->>");
    assertThat(Export.MERMAID.of(report, true).lines().filter(it -> it.contains("->>")))
        .hasSize(150);
    assertThat(spans).hasSizeLessThan(25);
    assertThat(spans.findValuesAsText("name").stream().filter(it -> it.endsWith(" Pass")))
        .hasSize(300);
    assertThat(spans.findValuesAsText("parentSpanId")).hasSize(spans.size() - 1).isSubsetOf(ids);
    assertThat(Json.MAPPER.readTree(Export.OTLP.of(report, true)).findValue("spans")).hasSize(300);
    TracesData.Builder read = TracesData.newBuilder();
    JsonFormat.parser().merge(Export.OTLP.of(report), read);
    assertThat(read.getResourceSpans(0).getScopeSpans(0).getSpans(0).getEventsCount()).isOne();
  }

  /** One message that is passed from actor to actor, and whose last receive is the trigger. */
  private static Report relayed(int count) {
    List<Event> events = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    Report plain = Samples.report(1, "paid", "D-1");
    for (int at = 0; at < count; at++) {
      String id = at == count - 1 ? plain.trigger() : "e" + at;
      Event.Kind kind = at % 2 == 0 ? Event.Kind.SEND : Event.Kind.RECEIVE;
      String actor = "Relay/" + (at + 1) / 2;
      Instant time = Samples.START.plusMillis(at);
      events.add(new Event(id, kind, "n", actor, null, null, 1L, false, "Pass", Map.of(), time));
      if (at > 0) {
        links.add(
            new Link("e" + (at - 1), id, at % 2 == 0 ? Link.Kind.SAME_ACTOR : Link.Kind.MESSAGE));
      }
    }
    return plain.withChain(true, List.of(), events, links);
  }

  @Test
  void mermaidHasTheLineOfEachSendAndWhoFoundAnActorGone() {
    Report plain = relayed(4);
    List<Event> events = plain.events().stream().map(it -> it.from("Relay.java:7", null)).toList();
    List<Link> links = new ArrayList<>(plain.links());
    links.add(new Link("e0", plain.trigger(), Link.Kind.FOUND_GONE));

    assertThat(Export.MERMAID.of(plain.withChain(true, List.of(), events, links)))
        .contains("Note over a0: Relay.java#58;7", "a0-->>a2: found gone");
  }

  @Test
  void aNullFieldIsInEveryExport() {
    Report plain = Samples.report(1, "paid", "D-1");
    Event load =
        new Event(
            plain.trigger(),
            Event.Kind.SEND,
            "n",
            "Dock/1",
            null,
            null,
            1L,
            false,
            "Load",
            Collections.singletonMap("truck", null),
            Samples.START);
    Report report = plain.withChain(true, List.of(), List.of(load), List.of());

    assertThat(Export.JSON.of(report)).containsPattern("\"truck\" ?: ?null");
    assertThat(Export.MERMAID.of(report)).containsPattern("truck.* null");
    assertThat(Export.OTLP.of(report).replaceAll("\\s", ""))
        .contains("{\"key\":\"causeline.field.truck\",\"value\":{}}");
  }

  @Test
  void aLongIdThatEndsInZeroKeepsItsDigits() {
    String id = "123456789012345678901234567890";

    assertThat(ChainLayout.values(Map.of("id", new BigDecimal(id)))).isEqualTo("id: " + id);
  }
}

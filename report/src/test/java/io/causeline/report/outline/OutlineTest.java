package io.causeline.report.outline;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Remark;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.report.Story;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OutlineTest {
  private final List<Event> events = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final List<String> matches = new ArrayList<>();
  private @Nullable String missing;
  private Instant now = Instant.EPOCH;

  @Test
  void aHopIsOneRowAndItsCallbacksFoldIntoIt() {
    String got = tell(send("main", "Book"), "Shipment/1");
    String fork = send("Shipment/1", "Capture", callbacks(100, "Shipment/1", got));
    match(send("Payment/1", "Ack", tell(fork, "Payment/1")), fork);
    String request = send("Shipment/1", "Request", callbacks(100, "Shipment/1", got));
    Outline outline = outline(send("Dock/1", "Release", tell(request, "Dock/1")));

    assertThat(rows(outline))
        .containsExactly("Book", "Capture fork", "Ack match", "Request", "Release trigger");
    assertThat(outline.rows().get(0).folded()).hasSize(401);
    assertThat(outline.links())
        .extracting(it -> message(it.from()) + " " + message(it.to()))
        .containsExactly("Book Capture", "Capture Ack", "Book Request", "Request Release");
    assertThat(Json.MAPPER.valueToTree(outline).at("/rows/1").toString())
        .isEqualTo("{\"event\":\"e202\",\"parts\":[\"fork\"],\"folded\":[\"e203\"]}");
  }

  @Test
  void anotherRequestsPastIsOneLineThoughACachedFutureLeadsFromIt() {
    String cached = send("Cache/1", "(completion)", hops(5, "Load", send("main", "Earlier")));
    String asked = tell(send("main", "Book"), "Cache/1");
    String read = event(Event.Kind.RECEIVE, "Cache/1", "(completion)", asked);
    links.add(new Link(cached, read, Link.Kind.MESSAGE));

    assertThat(rows(outline(send("Cache/1", "Found", read))))
        .containsExactly(
            "13 events of other work, which began with Earlier", "Book", "Found trigger");
  }

  @Test
  void aLongWayKeepsBothItsEnds() {
    String first = send("main", "Begin");
    match(first, null);

    assertThat(rows(outline(send("Last/1", "End", hops(200, "M", first)))))
        .hasSize(24)
        .startsWith("Begin match", "M0", "M1")
        .endsWith("M198", "M199", "End trigger")
        .anyMatch(row -> row.matches("\\d+ events in M\\d+/1, M\\d+/1, M\\d+/1 and \\d+ more"));
  }

  @Test
  void theMiddleOfALoopIsFoldedButNeverAnEventOfTheVerdict() {
    String last = send("main", "Begin");
    for (int turn = 0; turn < 500; turn++) {
      last = send("Clock/1", "Tick", tell(last, "Clock/1"));
      if (turn == 250) {
        match(last, null);
      }
    }

    assertThat(rows(outline(send("Dock/1", "End", tell(last, "Dock/1")))))
        .containsExactly(
            "Begin",
            "Tick",
            "498 events that repeat those above",
            "Tick match",
            "497 events that repeat those above",
            "Tick",
            "End trigger");
  }

  @Test
  void whatAThreadWaitedForLongBeforeIsFolded() {
    String wait = tell(send("Site/1", "Ready", hops(2, "M", send("main", "Start"))), "main");
    now = now.plusSeconds(5);
    String trigger = send("main", "Book", wait);

    assertThat(rows(outline(trigger)))
        .containsExactly("8 events that a thread had waited for long before", "Book trigger");
    links.add(new Link("e2", trigger, Link.Kind.SAME_ACTOR));
    assertThat(rows(outline(trigger))).as("with another way on").hasSize(5);
  }

  @Test
  void aStoryKeepsItsOwnEventsAndEveryHop() {
    String got = tell(send("main", "Book"), "Shipment/1");
    String callback = callbacks(10, "Shipment/1", got);
    hops(40, "M", send("Shipment/1", "Capture", callback));
    var story =
        new Story(
            now,
            now,
            null,
            events,
            links,
            List.of(got, callback),
            null,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            false,
            null,
            null);

    assertThat(rows(Outline.of(story))).startsWith("Book", "Book", "Capture", "M0").hasSize(44);
    assertThat(Outline.whole(story).rows()).hasSameSizeAs(events);
  }

  @Test
  void aCallbackAtWhichARequestEndsGetsTheLineOfItsQuestion() {
    String plan = send("Desk/1", "Plan");
    String question = at("Planner.java:55", send("Planner/1", "Find", tell(plan, "Planner/1")));
    String answer = at("Hotel.java:85", send("Hotel/1", "SoldOut", tell(question, "Hotel/1")));
    remark(inCallback(tell(answer, "Planner/1"), Map.of()), Remark.Kind.FURTHEST);

    assertThat(outline(plan).why())
        .containsExactly(
            "So. That is in a callback, after the Find that Planner/1 had sent at Planner.java:55.");
  }

  @Test
  void aTriggerThatLeftBesideTheForkGetsItsLineToo() {
    String granted = tell(send("main", "Granted"), "Editor/1");
    String fork = send("Editor/1", "Load", granted);
    match(send("Pages/1", "Saved", tell(fork, "Pages/1")), fork);
    String early = at("Editor.java:45", send("Editor/1", "GiveBack", granted));
    String answer = tell(send("Locks/1", "Free", tell(early, "Locks/1")), "Editor/1");
    missing = "Saved";

    assertThat(outline(tell(early, "Locks/1")).why().get(0))
        .contains("The GiveBack itself was sent right beside that, at Editor.java:45");
    assertThat(outline(at("Editor.java:46", send("Editor/1", "Done", answer))).why())
        .containsExactly("It is early.");
  }

  @Test
  void aStopGetsTheLineOfTheMessageBeforeIt() {
    String close = at("Export.java:42", send("Exporter/1", "Close"));
    String closed = at("Writer.java:9", send("Writer/1", "Closed", tell(close, "Writer/1")));
    remark(event(Event.Kind.STOP, "Writer/1", "", closed), Remark.Kind.END);

    assertThat(outline(send("Exporter/1", "Write")).why())
        .singleElement()
        .asString()
        .endsWith("is Close, which Exporter/1 sent at Export.java:42.");
  }

  @Test
  void aMessageThatIsSentAgainWithNoAnswerIsNoted() {
    String bill = tell(send("main", "Bill"), "Biller/1");
    String first = inCallback(send("Biller/1", "Debit", bill), Map.of("invoice", 8));
    inCallback(send("Biller/1", "Debit", bill), Map.of("invoice", 9));
    String refusal = tell(send("Bank/1", "Busy", tell(first, "Bank/1")), "Biller/1");
    inCallback(send("Biller/1", "Debit", refusal), Map.of("invoice", 8));
    String retry = inCallback(send("Biller/1", "Debit", bill), Map.of("invoice", 8));

    assertThat(outline(retry).rows())
        .filteredOn(row -> row.note() != null)
        .extracting(row -> row.event() + " " + row.note())
        .containsExactly(
            retry + " 6.0 ms after one with the same recorded fields, not on its answer");
  }

  private String at(String line, String id) {
    events.set(place(id), events.get(place(id)).from("Helper.java:1", line));
    return id;
  }

  private void remark(String id, Remark.Kind kind) {
    events.set(place(id), events.get(place(id)).withRemarks(List.of(new Remark(kind, "So."))));
  }

  private String inCallback(String id, Map<String, @Nullable Object> fields) {
    Event was = events.get(place(id));
    events.set(
        place(id),
        new Event(
            id,
            was.kind(),
            "n",
            was.actor(),
            null,
            null,
            1L,
            true,
            was.message(),
            fields,
            was.time()));
    return id;
  }

  private List<String> rows(Outline outline) {
    List<String> rows = new ArrayList<>();
    for (Outline.Row row : outline.rows()) {
      String parts = row.parts().isEmpty() ? "" : " " + row.parts().get(0).word();
      rows.add(row.event() == null ? String.valueOf(row.text()) : message(row.event()) + parts);
    }
    return rows;
  }

  private Outline outline(String trigger) {
    return Outline.of(
        new Report(
            "id", "rule", 1, "", "", Map.of(), trigger, matches, missing, true, null, now, null,
            events, links));
  }

  private void match(String id, @Nullable String fork) {
    matches.add(id);
    var standing = new Standing(Standing.Order.EARLIER, fork, "It is early.");
    events.set(place(id), events.get(place(id)).asMatch(standing));
  }

  /** Passes a send on through so many actors, and returns the last receive. */
  private String hops(int count, String name, String first) {
    String last = first;
    for (int at = 0; at < count; at++) {
      String actor = name + at + "/1";
      last = send(actor, name + at, tell(last, actor));
    }
    return tell(last, "Last/1");
  }

  private String callbacks(int count, String actor, String first) {
    String last = first;
    for (int at = 0; at < count; at++) {
      last = tell(send(actor, "(callback)", last), actor);
    }
    return last;
  }

  private String tell(String send, String who) {
    String receive = event(Event.Kind.RECEIVE, who, message(send));
    links.add(new Link(send, receive, Link.Kind.MESSAGE));
    return receive;
  }

  private String send(String who, String message, String... after) {
    return event(Event.Kind.SEND, who, message, after);
  }

  private String event(Event.Kind kind, String who, String message, String... after) {
    String id = "e" + events.size();
    boolean isActor = who.contains("/");
    now = now.plusMillis(1);
    events.add(
        new Event(
            id,
            kind,
            "n",
            isActor ? who : null,
            null,
            isActor ? null : who,
            isActor ? (Long) 1L : null,
            false,
            message,
            Map.of(),
            now));
    List.of(after).forEach(from -> links.add(new Link(from, id, Link.Kind.SAME_ACTOR)));
    return id;
  }

  private String message(String id) {
    return Objects.requireNonNull(events.get(place(id)).message());
  }

  private static int place(String id) {
    return Integer.parseInt(id.substring(1));
  }
}

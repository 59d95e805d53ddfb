package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Surroundings;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What the verifier lets {@code through} pass near crossings, and what a chain owes there. */
class CrossingsTest {
  private static final long START = 1_800_000_000_000_000L;
  private static final String THROUGH =
      """
      rule paid {
        when any sends Release(shipment: s)
        must be preceded by any sends Ack(shipment: s) through Payment
      }
      """;

  private final Schema schema = new Schema();
  private final MessageType go = schema.message("Go");
  private final MessageType ack = schema.message("Ack", Field.number("shipment"));
  private final MessageType release = schema.message("Release", Field.number("shipment"));
  private final MessageType call = crossing("(HTTP request)");
  private final MessageType response = crossing(MessageType.RESPONSE);
  private final MessageType record = crossing("(Kafka record)", MessageType.EXIT);
  private final TruthLog log;
  private final int payment;
  private final int dock;
  private long now = START;

  CrossingsTest() {
    var payments = schema.entity("Payment", Field.number("id"));
    var docks = schema.entity("Dock", Field.number("id"));
    log = TruthLog.inMemory(0, "east", schema, () -> now++);
    payment = log.start(payments, 7);
    dock = log.start(docks, 1);
  }

  @Test
  void theCallbacksOfTheTriggersOwnRequestArePassed() throws Exception {
    int request = request();
    releaseInCallback(request, mapped(request, acked()));
    assertThat(violations()).isZero();
  }

  @Test
  void soAreThoseOfARequestThatHasAnActorRelease() throws Exception {
    log.receive(dock, mapped(request(), acked()));
    log.send(dock, release, 7);
    assertThat(violations()).isZero();
  }

  @Test
  void soAreThoseOfARequestThatHasAskedForTheAck() throws Exception {
    int request = request();
    log.receive(payment, log.send(request, go));
    releaseAfterLaterMessage(mapped(request, log.send(payment, ack, 7)));
    assertThat(violations()).isZero();
  }

  @Test
  void aRequestThatCausesNeitherEventIsNotPassed() throws Exception {
    releaseAfterLaterMessage(mapped(request(), acked()));
    assertThat(violations()).isOne();
  }

  @Test
  void norIsAnotherRequestBetweenTheOwnOnesCallbacks() throws Exception {
    int request = request();
    releaseInCallback(request, mapped(request, mapped(request(), acked())));
    assertThat(violations()).isOne();
  }

  @Test
  void norAreTheCallbacksOfAThreadThatHasReadNoCrossing() throws Exception {
    int thread = thread();
    releaseInCallback(thread, mapped(thread, acked()));
    assertThat(violations()).isOne();
  }

  @Test
  void aLaterReadOnTheSameThreadBeginsAnotherRequest() throws Exception {
    assertThat(violationsAfterLaterRead(call)).isOne();
  }

  @Test
  void butAResponseDoesNot() throws Exception {
    assertThat(violationsAfterLaterRead(response)).isZero();
  }

  @Test
  void aChainMayStopAtAReadOrGoOnToAllTheCausesOfItsWrite() throws Exception {
    releaseForRecord();
    assertThat(lacks("read", "release")).isEmpty();
    assertThat(lacks("go", "went", "write", "read", "release")).isEmpty();
  }

  @Test
  void aChainThatShowsTheWriteOwesItsCauses() throws Exception {
    releaseForRecord();
    assertThat(lacks("write", "read", "release")).singleElement().asString().contains("a cause of");
    assertThat(lacks("went", "write", "read", "release")).hasSize(1);
  }

  private long violationsAfterLaterRead(MessageType type) throws Exception {
    int request = request();
    long ownSetUp = log.send(request, Schema.CALLBACK);
    log.join(request, log.rootSend(type));
    long result = mapped(request, acked());
    int callback = log.continuation(request, ownSetUp);
    log.join(callback, result);
    log.send(callback, release, 7);
    return violations();
  }

  private MessageType crossing(String name, String... more) {
    List<String> supertypes = new ArrayList<>(List.of(more));
    supertypes.add(MessageType.CROSSING);
    return schema.message(name, supertypes, List.of());
  }

  private int thread() {
    return log.thread(Surroundings.NONE);
  }

  private int request() {
    long sent = log.rootSend(call);
    int request = thread();
    log.join(request, sent);
    return request;
  }

  private long acked() {
    log.receive(payment, log.rootSend(go));
    return log.send(payment, ack, 7);
  }

  /** A callback of a strand's that passes a result on. */
  private long mapped(int strand, long result) {
    return log.send(callback(strand, result), Schema.COMPLETION);
  }

  private int callback(int strand, long result) {
    int callback = log.continuation(strand, log.send(strand, Schema.CALLBACK));
    log.join(callback, result);
    return callback;
  }

  private void releaseInCallback(int strand, long result) {
    log.send(callback(strand, result), release, 7);
  }

  private void releaseAfterLaterMessage(long earlier) {
    log.receive(dock, earlier);
    log.receive(dock, log.rootSend(go));
    log.send(dock, release, 7);
  }

  private void releaseForRecord() {
    log.receive(payment, log.rootSend(go));
    log.receive(dock, log.send(payment, record));
    log.send(dock, release, 7);
  }

  private long violations() throws Exception {
    return check(THROUGH).violations();
  }

  /** What is wrong with a report of {@link #releaseForRecord} whose chain has these events. */
  private List<String> lacks(String... ids) throws Exception {
    List<Event> events =
        List.of(
                event("go", Event.Kind.SEND, null, "Go"),
                event("went", Event.Kind.RECEIVE, "Payment/7", "Go"),
                event("write", Event.Kind.SEND, "Payment/7", "(Kafka record)"),
                event("read", Event.Kind.RECEIVE, "Dock/1", "(Kafka record)"),
                event("release", Event.Kind.SEND, "Dock/1", "Release"))
            .subList(5 - ids.length, 5);
    assertThat(events).map(Event::id).containsExactly(ids);
    List<Link> links = new ArrayList<>();
    for (int at = 1; at < events.size(); at++) {
      boolean isReceive = events.get(at).kind() == Event.Kind.RECEIVE;
      links.add(
          new Link(ids[at - 1], ids[at], isReceive ? Link.Kind.MESSAGE : Link.Kind.SAME_ACTOR));
    }
    var report =
        new Report(
            "r",
            "none",
            1,
            "",
            "",
            Map.of("s", 7L),
            "release",
            List.of(),
            null,
            true,
            null,
            Times.instant(START),
            Times.instant(START + 1_000),
            events,
            links);
    return check("rule none { never Dock sends Release(shipment: s) }", report).details();
  }

  private static Event event(String id, Event.Kind kind, @Nullable String actor, String message) {
    Map<String, Object> fields = message.equals("Release") ? Map.of("shipment", 7L) : Map.of();
    Long step = actor == null ? null : 1L;
    return new Event(
        id, kind, "east", actor, null, null, step, false, message, fields, Times.instant(START));
  }

  private Outcome check(String rule, Report... reports) throws Exception {
    now += 1_000_000;
    var claims = new Claims(List.of(reports), List.of(), List.of(), false);
    return new Verifier(Truth.of(List.of(log)), Duration.ofMillis(1))
        .check(RuleCompiler.compile("case.rules", rule), claims);
  }
}

package io.causeline.engine;

import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.polls;
import static io.causeline.engine.Services.record;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.Transport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case runs with and without a monitored caller, since only that lets a path cross. */
@SuppressWarnings("NullAway.Init") // Each test begins with begin().
class OwnRequestsTest {
  private static final String RULES =
      """
      rule r0 { when any sends Release(shipment: s)
        must be preceded by any sends Ack(shipment: s) through Payment within 5s }
      rule r1 { when any sends Release(shipment: s)
        must be caused by any sends Ack(shipment: s) through Payment within 5s }
      rule r2 { when any sends Ack(shipment: s)
        must be followed by any sends Release(shipment: s) through Payment within 5s }
      """;

  private Scene scene;
  private boolean hasCaller;

  @ParameterizedTest
  @CsvSource({
    "false, HTTP_REQUEST, 1, 0",
    "true, HTTP_REQUEST, 1, 0",
    "false, GRPC_REQUEST, 50, 0",
    "true, GRPC_REQUEST, 50, 0",
    "false, HTTP_REQUEST, 2, 40",
    "true, HTTP_REQUEST, 2, 40"
  })
  void aRequestsCallbacksArePassed(boolean caller, Transport transport, int maps, int seconds)
      throws RuleException {
    begin(caller);
    Strand request = scene.east.thread("server").enters(transport, 0);
    Sent setUp = request.sends(BuiltIn.TASK);
    scene.pass(ofSeconds(seconds));
    Sent result = ack();
    for (int i = 0; i < maps; i++) {
      result = scene.east.task(setUp).joins(result).sends(BuiltIn.COMPLETION);
      scene.pass(ofMillis(20));
    }
    scene.east.task(setUp).joins(result).sends(new Release(7));
    assertVerdicts("HHH");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreThoseOfTheFirstEventsRequest(boolean caller) throws RuleException {
    begin(caller);
    call();
    Strand request = request();
    Sent stored = scene.east.start("Payment", 7).receives(request.sends(new Ack(7))).sends("done");
    Sent go = callback(request).joins(mapped(request, stored)).sends("go");
    scene.east.start("Dock", 1).receives(go).sends(new Release(7));
    assertVerdicts("HHH");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatAsksForTheAckLeadsOnToItsStreamedResponse(boolean caller) throws RuleException {
    begin(caller);
    call();
    Strand connection = scene.east.streamStep();
    Strand request = request();
    Sent ack = scene.east.start("Payment", 7).receives(request.sends("pay")).sends(new Ack(7));
    connection.takes(mapped(request, ack)).takes(scene.fromOutside("demand")).sends(new Release(7));
    assertVerdicts("H?H");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestLeadsOnToTheActorThatReleasesForIt(boolean caller) throws RuleException {
    begin(caller);
    scene.east.start("Dock", 1).receives(mapped(request(), ack())).sends(new Release(7));
    assertVerdicts("HHH");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatCausesNeitherEventOrdersNothing(boolean caller) throws RuleException {
    begin(caller);
    Sent go = request().sends("go");
    scene
        .east
        .start("Dock", 1)
        .receives(mapped(request(), ack()))
        .receives(go)
        .sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherRequestOrdersNothing(boolean caller) throws RuleException {
    begin(caller);
    Strand request = request();
    callback(request).joins(mapped(request, mapped(request(), ack()))).sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callbacksThatRaceAreReported(boolean caller) throws RuleException {
    begin(caller);
    Strand request = request();
    var unused = mapped(request, ack());
    callback(request).joins(mapped(request, scene.fromOutside("stock"))).sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConsumerMayWaitForTheCallbacksOfItsBatch(boolean caller) throws RuleException {
    begin(caller);
    Strand consumer = scene.east.thread("consumer");
    consumer.records(polls(record("orders", 1, PROOF)));
    Sent first = mapped(consumer, ack());
    consumer.records(polls(record("orders", 2, PROOF)));
    callback(consumer).joins(mapped(consumer, first)).sends(new Release(7));
    assertVerdicts("HHH");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConsumersOwnWaitForAnEarlierRecordOrdersNothing(boolean caller) throws RuleException {
    begin(caller);
    Strand consumer = scene.east.thread("consumer");
    consumer.records(polls(record("orders", 1, PROOF)));
    consumer.joins(ack()).records(polls(record("orders", 2, PROOF)));
    callback(consumer).sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threadsThatHaveRunForLongStayApart(boolean caller) throws RuleException {
    begin(caller);
    Strand one = scene.east.thread("one");
    Strand other = scene.east.thread("other");
    for (int i = 0; i < 100; i++) {
      one.waitsFor(request().sends("work"));
      other.waitsFor(request().sends("work"));
      scene.pass(ofMillis(500));
    }
    one.joins(other.joins(ack()).sends(BuiltIn.COMPLETION)).sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongTaskMayOrMayNotServeItsRequest(boolean caller) throws RuleException {
    begin(caller);
    Strand request = request();
    Sent result = callback(request).overruns().joins(ack()).sends(BuiltIn.COMPLETION);
    callback(request).joins(result).sends(new Release(7));
    assertVerdicts("???");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCallbacksOfAnOldThreadThatHasReadNothingOrderNothing(boolean caller)
      throws RuleException {
    begin(caller);
    Strand main = grownOld(scene.east.thread("main"));
    request();
    callback(main).joins(mapped(main, ack())).sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoThoseOfATimerWhoseSetUpIsNoLongerKept(boolean caller) throws RuleException {
    begin(caller);
    Sent timer = scene.east.thread("main").sends(BuiltIn.TIMER);
    scene.pass(ofMinutes(20));
    request();
    Strand run = scene.east.task(timer).overruns();
    callback(run).joins(mapped(run, ack())).sends(new Release(7));
    assertVerdicts("VVV");
  }

  /** A busy actor orders the events, so a search with no {@code through} cannot say no. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldThreadThatHasReadIsNoDoubtIfItNeverHeardOfTheEvent(boolean caller)
      throws RuleException {
    begin(caller);
    Strand main = grownOld(request());
    Sent heard = scene.east.start("Log", 1).receives(ack()).sends("logged");
    Sent go = callback(main).sends("go");
    scene.east.start("Dock", 1).receives(heard).receives(go).sends(new Release(7));
    assertVerdicts("VVV");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCallbacksOfALongRequestAreNeverReported(boolean caller) throws RuleException {
    begin(caller);
    Strand request = request();
    Sent early = request.sends(BuiltIn.TASK);
    grownOld(request);
    Sent result = scene.east.task(early).joins(ack()).sends(BuiltIn.COMPLETION);
    callback(request).joins(result).sends(new Release(7));
    assertVerdicts("???");
  }

  private Strand grownOld(Strand thread) {
    for (int i = 0; i < 100; i++) {
      thread.sends("work");
      scene.pass(ofMillis(500));
    }
    return thread;
  }

  private void begin(boolean caller) throws RuleException {
    hasCaller = caller;
    scene = new Scene(RULES);
    scene.pass(ofSeconds(6));
  }

  private void call() {
    if (hasCaller) {
      scene.west.thread("caller").exits(Transport.HTTP_REQUEST, 0);
    }
  }

  private Strand request() {
    return scene.east.thread("server").takesRequest();
  }

  private Sent ack() {
    call();
    return scene.east.start("Payment", 7).wakes().sends(new Ack(7));
  }

  private Strand callback(Strand owner) {
    return scene.east.task(owner.sends(BuiltIn.TASK));
  }

  private Sent mapped(Strand owner, Sent result) {
    return callback(owner).joins(result).sends(BuiltIn.COMPLETION);
  }

  /** A letter for each rule: Held, Violated, or unchecked. */
  private void assertVerdicts(String expected) {
    scene.pass(ofSeconds(15));
    var letters = new StringBuilder();
    for (int rule = 0; rule < expected.length(); rule++) {
      RuleCounts counts = scene.counts("r" + rule);
      letters.append(counts.held() > 0 ? "H" : "").append(counts.violated() > 0 ? "V" : "");
      letters.append(counts.unchecked() > 0 ? "?" : "");
    }
    assertThat(letters.toString()).as("%s", scene.gaps()).isEqualTo(expected);
  }
}

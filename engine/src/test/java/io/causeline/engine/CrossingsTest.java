package io.causeline.engine;

import static io.causeline.engine.Freight.chain;
import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.answered;
import static io.causeline.engine.Services.enters;
import static io.causeline.engine.Services.entersWithin;
import static io.causeline.engine.Services.event;
import static io.causeline.engine.Services.givesUp;
import static io.causeline.engine.Services.leaves;
import static io.causeline.engine.Services.persists;
import static io.causeline.engine.Services.placed;
import static io.causeline.engine.Services.polls;
import static io.causeline.engine.Services.publishes;
import static io.causeline.engine.Services.reads;
import static io.causeline.engine.Services.record;
import static io.causeline.engine.Services.stores;
import static io.causeline.wire.Transport.HTTP_REQUEST;
import static io.causeline.wire.Transport.HTTP_RESPONSE;
import static io.causeline.wire.WriteOutcome.ONCE;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.ElementCauses;
import io.causeline.recorder.Read;
import io.causeline.recorder.Recorder;
import io.causeline.report.Outage;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments are in the east and docks in the west. No message passes between the two. */
@SuppressWarnings("NullAway.Init") // Each test begins with begin().
class CrossingsTest {
  private static final List<String> RELATIONS =
      List.of("be preceded by", "be caused by", "be followed by", "cause", "through");

  private String ruleFile;
  private Scene scene;
  private Entity payment;

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aReadFollowsItsWriteEvenIfTheProducerLearnsTheOffsetLater(int seconds) throws RuleException {
    begin("sends");
    Sent write = acks(publishes("paid"));
    releaseAfter(reads(record("paid", 17, PROOF)));
    releaseAfter(reads(record("paid", 17, PROOF)));
    scene.pass(ofSeconds(seconds));
    scene.east.thread("producer").records(placed(write, 17, ONCE));
    assertVerdicts("HHHHH");
  }

  @ParameterizedTest
  @CsvSource({
    // Another record; a proof that differs; a timestamp that is unknown.
    "ONCE, 17, paid, 16, 99, VVVVV",
    "ONCE, 17, paid, 17, 98, ?????",
    "ONCE, 17, paid, 17, 0, ?????",
    // A read with no position.
    "ONCE, 17, paid, 0, 0, ?????",
    "ONCE, 17, booked, 0, 0, VVVVV",
    "AT_LEAST_ONCE, 17, paid, 17, 99, HHHHH",
    "AT_LEAST_ONCE, 17, paid, 16, 99, ?????",
    "UNKNOWN, 0, paid, 17, 99, ?????",
    "UNKNOWN, 0, booked, 17, 99, VVVVV",
    "NEVER, 0, paid, 17, 99, VVVVV"
  })
  void onlyAPositionAndItsProofLink(
      WriteOutcome outcome, long written, String topic, long read, long proof, String verdicts)
      throws RuleException {
    begin("sends");
    scene.east.thread("producer").records(placed(acks(publishes("paid")), written, outcome));
    releaseAfter(reads(record(topic, read, proof)));
    assertVerdicts(verdicts);
  }

  /** An older agent knows no producer, and an older client no topic's id. */
  @ParameterizedTest
  @CsvSource({
    "5, 5, 0, 0, HHHHH",
    "0, 5, 0, 0, HHHHH",
    "5, 0, 0, 0, HHHHH",
    "5, 7, 0, 0, ?????",
    "5, 5, 3, 3, HHHHH",
    "5, 5, 0, 3, HHHHH",
    "5, 5, 3, 0, HHHHH",
    "5, 5, 3, 9, ?????"
  })
  void aRecordOfAnotherProducerOrTopicIsNotLinked(
      long writer, long read, long writtenTopic, long readTopic, String verdicts)
      throws RuleException {
    begin("sends");
    Sent write = acks(publishes("paid"));
    scene
        .east
        .thread("producer")
        .records(
            (recorder, in) ->
                recorder
                    .crossings()
                    .placed(in, write.id(), write.bits(), 17, 99, writer, writtenTopic, ONCE));
    releaseAfter(reads(new Read(Transport.KAFKA, "paid", 17, 99, 1, 17, 0, 0, read, readTopic)));
    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3", "1, 3", "15, 0", "3600, 0"})
  void aTopicThatWasMadeAnewIsToldApartByTheReadsOwnWrite(int age, int placedAfter)
      throws RuleException {
    begin("sends");
    // Only a rule with a long window makes the monitors keep an archive.
    scene.apply(ruleFile + Freight.PAID);
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(1));
    Strand other = scene.east.thread("other");
    Sent own = other.records(publishes("paid"));
    BiConsumer<Recorder, Context> placing =
        (recorder, in) -> recorder.crossings().placed(in, own.id(), own.bits(), 17, 98, 0, 0, ONCE);
    if (placedAfter == 0) {
      other.records(placing);
    }
    scene.pass(ofSeconds(age));
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    releaseAfter(reads(record("paid", 17, 98)));
    if (placedAfter > 0) {
      scene.pass(ofSeconds(placedAfter));
      other.records(placing);
    }
    scene.pass(ofSeconds(15));
    assertThat(verdicts()).isEqualTo("VVVVV");
  }

  @ParameterizedTest
  @CsvSource({
    "queue, 17, H?H?H",
    "queue, 16, VVVVV",
    "message, 17, HHHHH",
    "stranger, 17, HHHHV",
    "state, 17, H?H??"
  })
  void aRepeatedReadOrdersButSkipsNobodyWhoPassedTheRecordOn(
      String way, long offset, String verdicts) throws RuleException {
    begin("sends");
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    Strand poller = scene.west.thread("poller");
    Read read = record("paid", offset, PROOF);
    poller.records(reads(read));
    Entity dock = scene.west.start("Dock", 1);
    if (way.equals("message")) {
      dock.receives(poller.sends("record"));
    } else if (!way.equals("queue")) {
      Entity stranger = scene.west.start("Clerk", 1);
      stranger.receives(poller.sends("record")).records(readsAgain(read));
      dock.receives(stranger.sends("record"));
    }
    if (way.equals("queue") || way.equals("state")) {
      dock.wakes();
    }
    dock.records(readsAgain(read));
    dock.sends(new Release(7));
    assertVerdicts(verdicts);
  }

  @Test
  void aForbiddenOrderShowsItsRepeatedRead() throws RuleException {
    scene = new Scene(Freight.PAID.replace("must be", "must not be"));
    payment = scene.east.start("Payment", 7);
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    Entity dock = scene.west.start("Dock", 1);
    dock.wakes().records(readsAgain(record("paid", 17, PROOF)));
    dock.sends(new Release(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.reports()).hasSize(1);
    assertThat(chain(scene.reports().get(0)))
        .contains("Shipment/7 SEND (Kafka record)", "Dock/1 RECEIVE (Kafka record)");
  }

  private static BiConsumer<Recorder, Context> readsAgain(Read read) {
    return (recorder, in) -> recorder.crossings().readAgain(in, read);
  }

  @Test
  void aReadWithNoPositionMayLieBetweenTwoOtherCrossings() throws RuleException {
    begin("sends");
    Strand gateway = scene.join("gateway").thread("server");
    Strand relay = scene.join("relay").thread("reader");
    acks(leaves(HTTP_REQUEST, 0));
    gateway.records(enters(HTTP_REQUEST, 0));
    gateway.records(placed(gateway.records(publishes("paid")), 17, ONCE));
    relay.records(reads(record("paid", 0, 0)));
    relay.records(placed(relay.records(publishes("booked")), 18, ONCE));
    releaseAfter(reads(record("booked", 18, PROOF)));
    assertVerdicts("?????");
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN, 2, ???", "UNKNOWN, 1, VVV", "NEVER, 1, VVV"})
  void aWriteThatTimedOutAndWasReadMayBePersisted(WriteOutcome outcome, long read, String verdicts)
      throws RuleException {
    begin("persists");
    Sent write = payment.wakes().records(stores(2));
    scene.pass(ofSeconds(1));
    payment.wakes().records(givesUp(2, outcome, write));
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.restartMonitors();
    releaseAfter(reads(event(read, PROOF)));
    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "must be followed by, 2, 0, 1",
    "must not be followed by, 2, 0, 1",
    "must cause, 2, 0, 1",
    "must be followed by, 1, 1, 0"
  })
  void soItMayFollowWhatLedToTheWrite(String relation, long read, int reports, int unchecked)
      throws RuleException {
    scene =
        new Scene(
            """
            rule r {
              when Dock sends Release(shipment: s)
              %s Payment(s) persists Ack(shipment: s) within 5s
            }"""
                .formatted(relation));
    Sent release = scene.east.start("Dock", 1).sends(new Release(7));
    payment = scene.east.start("Payment", 7);
    Sent write = payment.receives(release).records(stores(2));
    payment.wakes().records(givesUp(2, WriteOutcome.UNKNOWN, write));
    scene.west.thread("reader").records(reads(event(read, PROOF)));
    scene.pass(ofSeconds(15));
    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.counts("r").unchecked()).isEqualTo(unchecked);
  }

  @Test
  void anOffsetThatComesVeryLateClearsItsSuspects() throws RuleException {
    begin("sends");
    Sent write = acks(publishes("paid"));
    releaseAfter(reads(record("paid", 17, PROOF)));
    scene.pass(ofSeconds(15));
    assertThat(scene.suspects()).hasSize(RELATIONS.size());

    scene.east.thread("producer").records(placed(write, 17, ONCE));
    scene.pass(ofSeconds(3));
    assertThat(scene.suspects()).isEmpty();
    assertThat(scene.reports()).isEmpty();
  }

  @Test
  void twoWritesThatLookAlikeAreNoLink() throws RuleException {
    begin("sends");
    Strand other = scene.east.thread("other");
    other.records(placed(other.records(publishes("paid")), 17, ONCE));
    other.records(placed(acks(publishes("paid")), 17, ONCE));
    releaseAfter(reads(record("paid", 17, PROOF)));
    assertVerdicts("?????");
  }

  @Test
  void aRaceShowsItsCrossingAndPages() throws RuleException {
    begin("sends");
    Sent write = payment.wakes().records(publishes("paid"));
    scene.east.thread("producer").records(placed(write, 17, ONCE));
    scene.pass(ofMillis(300));
    // An exit cannot be a read whose write is known.
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 0, WriteOutcome.UNKNOWN));
    Entity dock = scene.west.start("Dock", 1);
    dock.records(reads(record("paid", 17, PROOF)));
    dock.sends(new Release(7));
    assertVerdicts("VVVVV");

    var report =
        scene.reports().stream().filter(it -> it.rule().equals("r0")).findAny().orElseThrow();
    assertThat(chain(report))
        .containsSubsequence("Payment/7 SEND (Kafka record)", "Dock/1 RECEIVE (Kafka record)");
    assertThat(report.events())
        .anyMatch(
            it -> it.fields().equals(Map.of("topic", "paid", "partition", 1L, "offset", 17L)));
    assertThat(report.complete()).isTrue();
    assertThat(report.pages()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, H?H?H", "true, H?H??"})
  void aPollingThreadHidesCausesAndAStreamHidesItsElementsWay(boolean stream, String verdicts)
      throws RuleException {
    begin("sends");
    Strand reader = stream ? scene.west.streamStart() : scene.west.thread("poller");
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    reader.records(polls(record("paid", 17, PROOF)));
    releaseFrom(reader);
    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "paid, HHHHH",
    "other, HVHVV",
    "unknown, H?H??",
    "other paid, HHHHH",
    "paid unknown, HHHHH",
    "other unknown, H?H??"
  })
  void aStreamOrdersAllThatItReadsButPassesOnOnlyItsElementsCauses(String group, String verdicts)
      throws RuleException {
    begin("sends");
    PlayedStream stream = new PlayedStream(scene.west);
    ElementCauses other = stream.reads(reads(record("paid", 16, PROOF)));
    scene.pass(ofMillis(300));
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    ElementCauses paid = stream.reads(reads(record("paid", 17, PROOF)));
    scene.pass(ofMillis(300));
    var elements = Map.of("paid", paid, "other", other, "unknown", ElementCauses.UNKNOWN);
    releaseFrom(
        stream.actsFor(
            Stream.of(group.split(" ")).map(elements::get).reduce(stream::groups).orElseThrow()));

    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"17, HHHHH", "16, HVHVV"})
  void aStreamWritesEachRecordForTheMessageThatBroughtIt(long read, String verdicts)
      throws RuleException {
    begin("sends");
    PlayedStream producer = new PlayedStream(scene.east);
    ElementCauses early = producer.receives(payment.wakes().sends("early"));
    ElementCauses ack = producer.receives(payment.wakes().sends(new Ack(7)));
    producer.receives(scene.fromOutside("demand"));
    Strand network = scene.east.thread("network");
    network.records(placed(producer.actsFor(early).records(publishes("paid")), 16, ONCE));
    network.records(placed(producer.actsFor(ack).records(publishes("paid")), 17, ONCE));
    PlayedStream consumer = new PlayedStream(scene.west);
    releaseFrom(consumer.actsFor(consumer.reads(reads(record("paid", read, PROOF)))));

    assertVerdicts(verdicts);
    assertThat(scene.reports())
        .filteredOn(report -> report.rule().equals("r4"))
        .allMatch(report -> report.complete() && chain(report).contains("Payment/7 SEND String"));
  }

  @ParameterizedTest
  @CsvSource({"2, 0, HHHHH", "2, 1, HHHHH", "1, 0, HVHVV", "1, 1, HVHVV"})
  void anotherStreamsUnknownElementLeavesAProjectionDecided(
      long event, int seconds, String verdicts) throws RuleException {
    begin("persists");
    Entity dock = scene.west.start("Dock", 1);
    PlayedStream projection = new PlayedStream(scene.west);
    payment.wakes().writes(1, PROOF);
    Sent write = payment.wakes().records(stores(2));
    ElementCauses first = projection.reads(reads(event(1, PROOF)));
    ElementCauses second = projection.reads(reads(event(2, PROOF)));
    dock.receives(scene.west.streamStep().sends("tick"));
    dock.receives(projection.actsFor(event == 1 ? first : second).sends("paid"))
        .sends(new Release(7));
    scene.pass(ofSeconds(seconds));
    payment.wakes().records(persists(new Ack(7), 2, write));

    assertVerdicts(verdicts);
  }

  @Test
  void aLoopThatCopiesAJournalToATopicHidesCauses() throws RuleException {
    begin("persists");
    Sent write = payment.wakes().records(stores(2));
    payment.wakes().records(persists(new Ack(7), 2, write));
    Strand loop = scene.east.thread("outbox");
    loop.records(polls(event(2, PROOF)));
    loop.records(placed(loop.records(publishes("paid")), 17, ONCE));
    releaseAfter(reads(record("paid", 17, PROOF)));

    assertVerdicts("H?H?H");
  }

  @Test
  void aPersistsMayLeadThroughAStreamThatReadsForNoKnownElement() throws RuleException {
    begin("persists");
    Sent write = payment.wakes().records(stores(2));
    payment.wakes().records(persists(new Ack(7), 2, write));
    Strand stream = scene.west.streamStep();
    stream.records(polls(event(2, PROOF)));
    releaseFrom(stream);

    assertVerdicts("H?H??");
  }

  @ParameterizedTest
  @CsvSource({"0, 99, HHHHH", "3, 99, HHHHH", "3, 98, ?????", "3, 0, ?????"})
  void aPersistsPrecedesAQueryThatReadItBeforeItWasConfirmed(
      int seconds, long writer, String verdicts) throws RuleException {
    begin("persists");
    Sent write = payment.wakes().records(stores(2));
    releaseAfter(reads(event(2, writer)));
    scene.pass(ofSeconds(seconds));
    payment.wakes().records(persists(new Ack(7), 2, write));
    assertVerdicts(verdicts);
  }

  /** The hashing changes just before the named step, in a way that no rule's state depends on. */
  @ParameterizedTest
  @CsvSource({
    "false, write, 2, HHHHH",
    "true, write, 2, HHHHH",
    "false, write, 3, VVVVV",
    "true, write, 3, VVVVV",
    "false, read, 2, ?????",
    "true, read, 2, ?????",
    "false, release, 2, HHHHH"
  })
  void positionsThatAreHashedInTwoWaysCannotBeCompared(
      boolean hashedAtFirst, String changesBefore, long read, String verdicts)
      throws RuleException {
    begin("sends");
    hashIds(hashedAtFirst);
    // An entity that started after the change would put the hand-offs in doubt too.
    Entity shipment = scene.east.start("Shipment", 7);
    Entity dock = scene.west.start("Dock", 1);
    hashIds(hashedAtFirst ^ changesBefore.equals("write"));
    shipment.receives(payment.wakes().sends(new Ack(7))).writes(2, PROOF);
    hashIds(hashedAtFirst ^ !changesBefore.equals("release"));
    Strand reader = scene.west.thread("reader");
    reader.records(reads(event(read, PROOF)));
    hashIds(!hashedAtFirst);
    dock.receives(reader.sends("paid")).sends(new Release(7));
    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void anAgentWithoutTheHashKeyGivesNoPosition(boolean writer, boolean reader)
      throws RuleException {
    begin("sends");
    if (writer) {
      scene.east.losesItsHashKey();
    }
    if (reader) {
      scene.west.losesItsHashKey();
    }
    hashIds(true);
    Strand store = scene.east.thread("store").takes(payment.wakes().sends(new Ack(7)));
    store.writes(2, PROOF);
    releaseAfter(reads(event(2, PROOF)));
    assertVerdicts("?????");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPersistsMayPrecedeAnEarlyReadThoughHashingBeganBetween(boolean beforeRead)
      throws RuleException {
    begin("persists");
    Sent write = payment.wakes().records(stores(2));
    hashIds(beforeRead);
    releaseAfter(reads(event(2, PROOF)));
    hashIds(true);
    scene.pass(ofSeconds(1));
    payment.wakes().records(persists(new Ack(7), 2, write));
    scene.pass(ofSeconds(15));
    assertThat(verdicts()).isEqualTo("?????");
  }

  @Test
  void anOpenWriteSurvivesARestartOfTheMonitors() throws RuleException {
    begin("sends");
    Sent write = acks(publishes("paid"));
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.restartMonitors();
    releaseAfter(reads(record("paid", 17, PROOF)));
    scene.pass(ofSeconds(2));
    scene.east.thread("producer").records(placed(write, 17, ONCE));
    assertVerdicts("HHHHH");
  }

  @ParameterizedTest
  @CsvSource({"17, 1, 0", "16, 0, 1"})
  void aReplayIsLinkedInTheArchives(long offset, int held, int reports) throws RuleException {
    scene = new Scene(Freight.PAID);
    payment = scene.east.start("Payment", 7);
    scene
        .east
        .thread("producer")
        .records(placed(payment.wakes().records(publishes("paid")), 16, ONCE));
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    scene.pass(ofHours(1));
    releaseAfter(reads(record("paid", offset, PROOF)));
    scene.pass(ofSeconds(3));
    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.counts("paid").held()).isEqualTo(held);
    assertThat(scene.reports())
        .hasSize(reports)
        .allMatch(it -> chain(it).contains("Payment/7 SEND (Kafka record)"));
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP_REQUEST, HTTP_REQUEST, ?????",
    "GRPC_RESPONSE, HTTP_RESPONSE, ?????",
    "HTTP_REQUEST, HTTP_RESPONSE, VVVVV",
    "HTTP_RESPONSE, HTTP_REQUEST, VVVVV"
  })
  void anExitMayBeALaterEntranceOfItsTransport(Transport out, Transport in, String verdicts)
      throws RuleException {
    begin("sends");
    acks(leaves(out, 0));
    releaseAfter(enters(in, 0));
    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"true, VVVVV", "false, ?????"})
  void anAnswerIsNotThatOfACallWhichLeftAfterItsRequestCame(boolean cameFirst, String verdicts)
      throws RuleException {
    begin("sends");
    long earlier = Times.micros(scene.now());
    scene.pass(ofMillis(100));
    long later = Times.micros(scene.now());
    acks(leaves(HTTP_RESPONSE, cameFirst ? earlier : later));
    releaseAfter(enters(HTTP_RESPONSE, cameFirst ? later : earlier));
    assertVerdicts(verdicts);
  }

  @Test
  void aGatewayMayTurnAResponseIntoARequest() throws RuleException {
    begin("sends");
    Strand gateway = scene.join("gateway").thread("client");
    acks(leaves(HTTP_RESPONSE, 0));
    gateway.records(enters(HTTP_RESPONSE, 0));
    gateway.records(leaves(HTTP_REQUEST, 0));
    releaseAfter(enters(HTTP_REQUEST, 0));
    assertVerdicts("?????");
  }

  @ParameterizedTest
  @CsvSource({
    "nothing, VVVVV",
    "same call, ?????",
    "unknown call, ?????",
    "second answer, ?????",
    "onward call, ?????"
  })
  void aServerAnswersTheCallWhoseRequestItTook(String twist, String verdicts) throws RuleException {
    begin("sends");
    long awaited = Times.micros(scene.now());
    long notifying =
        twist.equals("same call") ? awaited : twist.equals("unknown call") ? 0 : awaited + 1;
    Sent notice = acks(leaves(HTTP_REQUEST, notifying));
    scene.pass(ofMillis(100));
    long served = Times.micros(scene.now());
    Strand server = scene.west.thread("server");
    server.records(entersWithin(HTTP_REQUEST, served));
    Sent task = server.sends(BuiltIn.TASK);
    server.records(leaves(HTTP_RESPONSE, served));
    scene.east.thread("client").records(answered(notice, true));
    scene.pass(ofMillis(100));
    Strand reader = scene.east.thread("reader");
    reader.records(entersWithin(HTTP_RESPONSE, awaited));
    if (twist.equals("onward call")) {
      scene.west.task(task).records(leaves(HTTP_REQUEST, served + 1));
      reader.records(entersWithin(HTTP_REQUEST, served + 2));
      reader.records(entersWithin(HTTP_RESPONSE, awaited));
    } else if (twist.equals("second answer")) {
      reader.records(entersWithin(HTTP_RESPONSE, notifying));
      reader.records(entersWithin(HTTP_RESPONSE, awaited));
    }
    scene.east.start("Dock", 1).receives(reader.sends("paid")).sends(new Release(7));

    assertVerdicts(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, false", "false, true"})
  void aCallMaySucceedBeforeItsHandlerResponds(boolean responded, boolean success)
      throws RuleException {
    begin("sends");
    Sent request = acks(leaves(HTTP_REQUEST, 0));
    long served = Times.micros(scene.now()) + 1;
    Strand server = scene.west.thread("server");
    server.records(entersWithin(HTTP_REQUEST, served));
    server.records(leaves(HTTP_RESPONSE, responded ? served : served + 1));
    scene.east.thread("client").records(answered(request, success));
    scene.pass(ofMillis(100));
    server.records(leaves(HTTP_RESPONSE, served));
    releaseFrom(server);

    assertVerdicts("?????");
  }

  @ParameterizedTest
  @CsvSource({"before, ?????", "unknown, ?????", "after, VVVVV"})
  void anAnswerRulesOutOnlyTheCallsThatCameAfterIt(String came, String verdicts)
      throws RuleException {
    begin("sends");
    Sent request = acks(leaves(HTTP_REQUEST, 0));
    long before = Times.micros(scene.now());
    scene.east.thread("client").records(answered(request, false));
    scene.pass(ofMillis(300));
    var calls = Map.of("before", before, "after", Times.micros(scene.now()));
    releaseAfter(entersWithin(HTTP_REQUEST, calls.getOrDefault(came, 0L)));

    assertVerdicts(verdicts);
  }

  @Test
  void otherFlowsCallsLeaveNoDoubt() throws RuleException {
    begin("sends");
    payment.wakes().sends(new Ack(7));
    scene.east.start("Payment", 8).wakes().records(leaves(HTTP_REQUEST, 0));
    releaseAfter(enters(HTTP_REQUEST, 0));
    assertVerdicts("VVVVV");
  }

  @ParameterizedTest
  @CsvSource({"false, 16, VV??V", "false, 15, ?????", "true, 16, VV??V", "true, 15, ?????"})
  void aLostNodeMayHaveWrittenAnUnknownRecordOrReadAny(
      boolean unheard, long offset, String verdicts) throws RuleException {
    begin("sends");
    var job = scene.join("job");
    scene.pass(ofSeconds(6));
    long lostAt = Times.micros(scene.now());
    if (unheard) {
      scene.engine.outages(List.of(new Outage(lostAt, lostAt + 7_000_000)));
    } else {
      job.fallsSilent();
    }
    scene.pass(ofSeconds(6));
    scene
        .east
        .thread("producer")
        .records(placed(payment.wakes().records(publishes("paid")), 16, ONCE));
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    releaseAfter(reads(record("paid", offset, PROOF)));
    scene.pass(ofSeconds(15));
    assertThat(verdicts()).isEqualTo(verdicts);
  }

  /** The lost node has not said that it can persist. */
  @ParameterizedTest
  @CsvSource({"journal, VV??V", "topic, VV??V", "call, VV??V", "nothing, VVVVV"})
  void aLostNodeMayHaveReadAWriteOfAnyKind(String written, String verdicts) throws RuleException {
    begin("sends");
    Entity dock = scene.west.start("Dock", 1);
    loseAnUnrelatedNode();
    acks(
        switch (written) {
          case "journal" -> stores(2);
          case "topic" -> publishes("paid");
          case "call" -> leaves(HTTP_REQUEST, 0);
          default -> reads(record("booked", 3, PROOF));
        });
    scene.east.thread("other flow").writes(5, PROOF);
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(20));
    assertThat(verdicts()).isEqualTo(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "must not cause Dock sends Release(shipment: s) within 1h",
    "must be followed by Dock(s) sends Release(shipment: s) within 2 steps"
  })
  void anOpenWindowIgnoresAnUnrelatedLossUntilItsOwnTriggerLeadsToAWrite(String clause)
      throws RuleException {
    scene = new Scene("rule r { when Payment(s) sends Ack(shipment: s) " + clause + " }");
    loseAnUnrelatedNode();
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    Instant at = scene.now();
    for (int second = 0; second < 10; second++) {
      scene.east.thread("other flow").writes(10 + second, PROOF);
      scene.pass(ofSeconds(1));
    }
    assertThat(scene.isUnderGap("r", 7, at)).isFalse();

    scene.east.thread("store").takes(ack).writes(2, PROOF);
    scene.pass(ofSeconds(2));
    assertThat(scene.isUnderGap("r", 7, at)).isTrue();
  }

  @Test
  void aForbiddenEventMayBeOnALostNodeThatReadAJournal() throws RuleException {
    scene =
        new Scene(
            """
            rule once {
              when Payment(s) sends Ack(shipment: s)
              must not cause Dock sends Release(shipment: s) within 1h
            }""");
    loseAnUnrelatedNode();
    Sent ack = scene.east.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(10));
    assertThat(scene.gaps()).allMatch(gap -> List.of("job").equals(gap.nodes()));

    scene.east.thread("store").takes(ack).writes(2, PROOF);
    scene.pass(ofSeconds(10));
    assertThat(scene.gaps()).anyMatch(gap -> !List.of("job").equals(gap.nodes()));
  }

  @ParameterizedTest
  @CsvSource({"true, true, 0", "true, false, 1", "false, true, 1"})
  void anInterruptionMayBeOnALostNodeBetweenAWriteAndARead(
      boolean writes, boolean reads, int reports) throws RuleException {
    scene =
        new Scene(
            """
            rule once {
              when any sends Release(shipment: s)
              must not be preceded by any sends Release(shipment: s)
                unless any sends Ack(shipment: s) between within 5s
            }""");
    loseAnUnrelatedNode();
    Strand clerk = scene.west.thread("clerk");
    clerk.sends(new Release(7));
    if (writes) {
      clerk.records(leaves(HTTP_REQUEST, 0));
    }
    if (reads) {
      clerk.records(enters(HTTP_RESPONSE, 0));
    }
    clerk.sends(new Release(7));
    scene.pass(ofSeconds(15));
    assertThat(scene.reports()).hasSize(reports);
    assertThat(scene.counts("once").unchecked()).isGreaterThanOrEqualTo(1 - reports);
  }

  /** The window has no time, so only the dock's steps can close it. */
  @ParameterizedTest
  @CsvSource({
    "loss trigger write, 1",
    "loss trigger wait write, 1",
    "trigger write loss, 1",
    "trigger write, 0",
    "loss trigger, 0"
  })
  void theStepsThatCloseAWindowMayBeOnALostNodeThatReadAWrite(String events, int unchecked)
      throws RuleException {
    scene =
        new Scene(
            """
            rule soon {
              when Payment(s) sends Ack(shipment: s)
              must be followed by Dock(1) sends Release(shipment: s) within 1 steps
            }""");
    List<Sent> acks = new ArrayList<>();
    for (String event : events.split(" ", -1)) {
      switch (event) {
        case "loss" -> loseAnUnrelatedNode();
        case "trigger" -> acks.add(scene.east.start("Payment", 7).wakes().sends(new Ack(7)));
        case "write" -> scene.east.thread("store").takes(acks.get(0)).writes(2, PROOF);
        default -> scene.pass(ofSeconds(8));
      }
    }
    scene.pass(ofSeconds(8));
    assertThat(scene.counts("soon").unchecked()).isEqualTo(unchecked);
  }

  private void loseAnUnrelatedNode() {
    var job = scene.join("job");
    scene.pass(ofSeconds(6));
    job.fallsSilent();
    scene.pass(ofSeconds(6));
  }

  /** Installs one rule for each of the {@link #RELATIONS}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'' | VVVVV",
        "unmonitored topic \"paid\" | ?????",
        "unmonitored calls, topic \"pa*\" | ?????",
        "unmonitored topic \"other\", calls, journal | VVVVV"
      })
  void anEventMayBeBeyondATopicThatIsDeclaredUnmonitored(String declaration, String verdicts)
      throws RuleException {
    begin("sends", declaration + "\n");
    releaseAfter(reads(record("paid", 3, PROOF)));
    scene.pass(ofSeconds(7));
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));

    assertVerdicts(verdicts);
    assertThat(scene.reports())
        .allMatch(it -> it.assumptions().equals(List.of("no unmonitored JVM")) && it.pages());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "never CONFIRM then RELEASE",
        "when CONFIRM then RELEASE must be preceded by any receives Confirm(shipment: s) within 5s",
        "when RELEASE must not be preceded by CONFIRM within 5s",
        "when RELEASE must not be caused by CONFIRM within 5s",
        "when RELEASE must not be concurrent with CONFIRM within 2s",
        "when ACK must not be followed by CONFIRM within 2s",
        "when ACK must not cause CONFIRM within 2s",
        "when ACK must be followed by Truck(s) sends Confirm(shipment: s) within 5 steps or 2s",
        "when ACK must be followed by Truck(s) sends Confirm(shipment: s) within 5 steps or 1h",
        "history from ACK until CONFIRM when ACK must be followed by Truck sends Release(shipment: s)"
      })
  void whateverAnUnmonitoredJvmCouldDecideHasAGap(String shape) throws RuleException {
    String rule =
        shape
            .replace("ACK", "Payment sends Ack(shipment: s)")
            .replace("RELEASE", "Dock sends Release(shipment: s)")
            .replace("CONFIRM", "any sends Confirm(shipment: s)");
    scene = new Scene("unmonitored topic \"paid\" rule r { " + rule + " }");
    scene.pass(ofSeconds(6));
    payment = scene.east.start("Payment", 7);
    scene.east.thread("producer").records(placed(acks(publishes("paid")), 17, ONCE));
    scene.pass(ofSeconds(1));
    releaseAfter(reads(record("paid", 3, PROOF)));
    scene.pass(ofSeconds(9));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains("declares unmonitored"));
  }

  private void begin(String verb) throws RuleException {
    begin(verb, "");
  }

  private void begin(String verb, String declarations) throws RuleException {
    String ack = "Payment(s) " + verb + " Ack(shipment: s)";
    String release = "Dock sends Release(shipment: s)";
    var rules = new StringBuilder(declarations);
    for (String relation : RELATIONS) {
      String clause =
          switch (relation) {
            case "through" -> release + " must be preceded by " + ack + " through Shipment(s)";
            case "be followed by", "cause" -> ack + " must " + relation + " " + release;
            default -> release + " must " + relation + " " + ack;
          };
      rules.append(
          "rule r%d { when %s within 5s }%n".formatted(RELATIONS.indexOf(relation), clause));
    }
    ruleFile = rules.toString();
    scene = new Scene(ruleFile);
    scene.pass(ofSeconds(6));
    payment = scene.east.start("Payment", 7);
  }

  private void hashIds(boolean on) throws RuleException {
    scene.apply((on ? "hash actor Customer\n" : "") + ruleFile);
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofMillis(300));
  }

  private Sent acks(BiConsumer<Recorder, Context> write) {
    return scene
        .east
        .start("Shipment", 7)
        .receives(payment.wakes().sends(new Ack(7)))
        .records(write);
  }

  private void releaseAfter(BiConsumer<Recorder, Context> read) {
    Strand reader = scene.west.thread("reader");
    reader.records(read);
    releaseFrom(reader);
  }

  private void releaseFrom(Strand reader) {
    scene.west.start("Dock", 1).receives(reader.sends("paid")).sends(new Release(7));
  }

  private void assertVerdicts(String expected) {
    scene.pass(ofSeconds(15));
    assertThat(verdicts())
        .as("%s", scene.gaps().stream().map(it -> it.reason()).toList())
        .isEqualTo(expected);
    assertThat(scene.gaps().isEmpty()).isEqualTo(!expected.contains("?"));
    assertThat(scene.suspects()).hasSize(expected.replaceAll("[HV]", "").length());
  }

  /** A letter for each rule: Held, Violated, or unchecked. */
  private String verdicts() {
    var letters = new StringBuilder();
    for (int rule = 0; rule < RELATIONS.size(); rule++) {
      RuleCounts counts = scene.counts("r" + rule);
      letters.append(counts.held() > 0 ? "H" : "").append(counts.violated() > 0 ? "V" : "");
      letters.append(counts.unchecked() > 0 ? "?" : "");
    }
    return letters.toString();
  }
}

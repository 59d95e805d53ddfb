package io.causeline.engine;

import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.event;
import static io.causeline.engine.Services.givesUp;
import static io.causeline.engine.Services.persists;
import static io.causeline.engine.Services.reads;
import static io.causeline.engine.Services.stores;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.WriteOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a journal has stored, though its writer has heard otherwise, or has yet to hear of it. */
class StoredWritesTest {
  private static final String ACK = "any persists Ack(shipment: s)";
  private static final String RELEASE = "Dock sends Release(shipment: s)";

  @ParameterizedTest
  @CsvSource({
    "must be preceded by, UNKNOWN, 2, ?",
    "must not be preceded by, UNKNOWN, 2, ?",
    "must be preceded by, UNKNOWN, 1, V",
    "must not be preceded by, UNKNOWN, 1, H",
    "must be preceded by, NEVER, 1, V"
  })
  void aWriteThatWasGivenUpMayPrecedeWhatItsRecoveryLeadsTo(
      String relation, WriteOutcome outcome, long recovered, String verdict) throws RuleException {
    Scene scene = begin(64, relation);
    Entity payment = scene.east.start("Payment", 7);
    payment.wakes().writes(1, PROOF);
    Sent write = payment.wakes().records(stores(2));
    scene.pass(ofSeconds(1));
    payment.wakes().records(givesUp(2, outcome, write));
    scene.pass(ofSeconds(1));
    Sent paid = payment.wakes().recovers(recovered, PROOF).sends("paid");
    scene.west.start("Dock", 1).receives(paid).sends(new Release(7));

    assertThat(verdictIn(scene)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "must be followed by, 2, ?",
    "must not be followed by, 2, ?",
    "must be followed by, 1, V"
  })
  void andMayFollowWhatLedToIt(String relation, long recovered, String verdict)
      throws RuleException {
    Scene scene = begin(64, relation);
    Entity payment = scene.east.start("Payment", 7);
    payment.wakes().writes(1, PROOF);
    Sent release = scene.east.start("Dock", 1).sends(new Release(7));
    Sent write = payment.receives(release).records(stores(2));
    payment.wakes().records(givesUp(2, WriteOutcome.UNKNOWN, write));
    scene.pass(ofSeconds(1));
    payment.wakes().recovers(recovered, PROOF);

    assertThat(verdictIn(scene)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "must be preceded by, Audit, 2, 64, H",
    "must be preceded by, Audit, 2, 1, H",
    "must be preceded by, Payment, 2, 64, H",
    "must not be preceded by, Audit, 2, 64, V",
    "must be preceded by, Audit, 1, 64, V"
  })
  void aRecoveryFollowsThePersistsOfAWriterThatLivesOn(
      String relation, String kind, long recovered, int busyAt, String verdict)
      throws RuleException {
    Scene scene = begin(busyAt, relation);
    recover(scene, kind, recovered);

    assertThat(verdictIn(scene)).isEqualTo(verdict);
    assertThat(scene.reports()).allMatch(Report::complete);
  }

  /** The writer hears of its write within the slice, or long after the trigger was due. */
  @TestFactory
  Stream<DynamicTest> alsoIfTheWriterHearsOfItOnlyLater() {
    Map<String, String> ifRecovered =
        Map.of(
            "when RELEASE must be preceded by ACK within 5s", "HV",
            "when RELEASE must not be preceded by ACK within 5s", "VH",
            "when ACK must be followed by RELEASE within 5s", "HV",
            "when ACK must not be followed by RELEASE within 5s", "VH",
            "when ACK must not be concurrent with RELEASE within 5s", "HV",
            "when RELEASE must be caused by ACK within 5s", "VV",
            "never ACK then RELEASE within 5s", "VH");
    List<DynamicTest> tests = new ArrayList<>();
    for (String rule : new TreeSet<>(ifRecovered.keySet())) {
      for (int millis : List.of(20, 1_000)) {
        for (int way = 0; way < 8; way++) {
          boolean itsOwn = way % 2 == 0;
          boolean oneNode = way / 2 % 2 == 0;
          int busyAt = way < 4 ? 64 : 1;
          boolean violated = ifRecovered.getOrDefault(rule, "").charAt(itsOwn ? 0 : 1) == 'V';
          tests.add(
              dynamicTest(
                  "%s, %d ms, way %d".formatted(rule, millis, way),
                  () -> {
                    Scene scene = overtake(rule, busyAt, oneNode, itsOwn ? 2 : 1, millis);
                    assertThat(verdictIn(scene)).doesNotContain("?");
                    assertThat(scene.reports())
                        .hasSize(violated ? 1 : 0)
                        .allMatch(Report::complete);
                  }));
        }
      }
    }
    return tests.stream();
  }

  private static Scene overtake(
      String rule, int busyAt, boolean oneNode, long recovered, int millis) throws RuleException {
    Scene scene = beginWith(busyAt, rule.replace("RELEASE", RELEASE).replace("ACK", ACK));
    Entity payment = scene.east.start("Payment", 7);
    payment.wakes().writes(1, PROOF);
    Sent write = payment.wakes().records(stores(2));
    scene.pass(ofMillis(millis));
    var readers = oneNode ? scene.east : scene.west;
    Sent paid = readers.start("Audit", 7).recovers(recovered, PROOF).sends("paid");
    readers.start("Dock", 1).receives(paid).sends(new Release(7));
    scene.pass(ofMillis(millis));
    payment.wakes().records(persists(new Ack(7), 2, write));
    return scene;
  }

  private static void recover(Scene scene, String kind, long recovered) {
    addStrangers(scene);
    Entity payment = scene.east.start("Payment", 7);
    payment.wakes().writes(1, PROOF);
    Sent write = payment.wakes().records(stores(2));
    payment.wakes().records(persists(new Ack(7), 2, write));
    scene.pass(ofSeconds(1));
    Sent paid = scene.west.start(kind, 7).recovers(recovered, PROOF).sends("paid");
    scene.west.start("Dock", 1).receives(paid).sends(new Release(7));
  }

  /** Their events match, and come before nothing. They can make the key a busy one. */
  private static void addStrangers(Scene scene) {
    for (int stranger = 10; stranger < 14; stranger++) {
      Entity other = scene.east.start("Payment", stranger);
      Sent write = other.wakes().records(stores(stranger));
      other.wakes().records(persists(new Ack(7), stranger, write));
    }
  }

  /** The read is of the first event, and the rule names the second. */
  @ParameterizedTest
  @CsvSource({"2, 0, 64, H", "2, 2, 64, H", "2, 0, 1, H", "0, 0, 64, V", "0, 0, 1, V"})
  void aReadFollowsAllOfItsAtomicWrite(long last, int secondsLate, int busyAt, String verdict)
      throws RuleException {
    Scene scene = begin(busyAt, "must be preceded by");
    addStrangers(scene);
    scene.pass(ofSeconds(1));
    Entity payment = scene.east.start("Payment", 7);
    Sent first = payment.wakes().records(stores(1, last));
    Sent second = payment.records(stores(2, last));
    payment.wakes().records(persists("approved", 1, first));
    Runnable confirm = () -> payment.wakes().records(persists(new Ack(7), 2, second));
    if (secondsLate == 0) {
      confirm.run();
    }
    Strand reader = scene.west.thread("reader");
    reader.records(reads(event(1, PROOF)));
    scene.west.start("Dock", 1).receives(reader.sends("paid")).sends(new Release(7));
    if (secondsLate > 0) {
      scene.pass(ofSeconds(secondsLate));
      confirm.run();
    }

    assertThat(verdictIn(scene)).isEqualTo(verdict);
  }

  private static Scene begin(int busyKeyEvents, String relation) throws RuleException {
    return beginWith(busyKeyEvents, "when %s %s %s within 5s".formatted(RELEASE, relation, ACK));
  }

  private static Scene beginWith(int busyKeyEvents, String rule) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.busyKeyEvents = busyKeyEvents;
    Scene scene = new Scene(config, "rule r { %s }".formatted(rule));
    scene.pass(ofSeconds(6));
    return scene;
  }

  private static String verdictIn(Scene scene) {
    scene.pass(ofSeconds(15));
    RuleCounts counts = scene.counts("r");
    return "H".repeat((int) counts.held())
        + "V".repeat((int) counts.violated())
        + "?".repeat((int) counts.unchecked());
  }
}

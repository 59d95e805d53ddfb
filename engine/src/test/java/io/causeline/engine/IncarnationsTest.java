package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.engine.host.EngineConfig;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.Homes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What orders two actors between which no message passes. A name alone never does. */
class IncarnationsTest {
  private static final String PAID =
      """
      rule paid {
        when any sends Release(shipment: s)
        must be preceded by any receives Ack(shipment: s) within 1h
      }
      """;
  private static final int SHOP = Homes.of(1, 0);
  private static final int SECOND_SHOP = Homes.of(1, 1);
  private static final int DEPOT = Homes.of(2, 0);
  private static final long UNNAMED = 0;

  enum Verdict {
    HELD,
    VIOLATED,
    UNCHECKED
  }

  private static final class Account {}

  private Scene scene = running(PAID, new EngineConfig(256 << 20));

  IncarnationsTest() throws RuleException {}

  @ParameterizedTest
  @CsvSource({
    "one cluster, 1, HELD",
    "one cluster, 300, HELD",
    "joined by a third, 1, HELD",
    "another name, 1, VIOLATED",
    "another name, 300, VIOLATED",
    "never met, 1, UNCHECKED",
    "never met, 300, UNCHECKED"
  })
  void aStopAndAStartAreAHandOffOnlyWithinOneCluster(String how, int seconds, Verdict expected) {
    int west = how.equals("another name") ? DEPOT : SHOP;
    scene.east.seesMember(SHOP, 1);
    scene.west.seesMember(west, how.equals("one cluster") ? 1 : 2);
    if (how.equals("joined by a third")) {
      Node north = scene.join("north");
      north.seesMember(SHOP, 1);
      north.seesMember(SHOP, 2);
    }
    paid(scene.east.start("Order", 7, SHOP)).stops();
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofSeconds(seconds));

    assertThat(release(scene.west.start("Order", 7, west))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, HELD", "false, UNCHECKED"})
  void aPathMayPassTheTriggersNamesakeOnlyWithinOneCluster(boolean oneCluster, Verdict expected)
      throws RuleException {
    scene = running(PAID.replace("within", "through Bank within"), new EngineConfig(256 << 20));
    scene.east.seesMember(SHOP, 1);
    scene.west.seesMember(SHOP, oneCluster ? 1 : 2);
    Entity namesake = scene.west.start("Order", 7, SHOP);
    Sent word = paid(scene.east.start("Payment", 7, SHOP)).sends("paid");
    Sent passedOn = namesake.receives(word).sends("paid");

    assertThat(release(scene.east.start("Order", 7, SHOP).receives(passedOn))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, HELD", "false, UNCHECKED"})
  void twoSystemsOfOneJvmAreOrderedOnlyByAStop(boolean stops, Verdict expected) {
    scene.east.seesMember(SHOP, 1);
    scene.east.seesMember(SECOND_SHOP, 1);
    Entity first = paid(scene.east.start("Order", 7, SHOP));
    if (stops) {
      first.stops();
    }
    scene.pass(ofSeconds(1));

    assertThat(release(scene.east.start("Order", 7, SECOND_SHOP))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"short, 64", "long, 64", "short, 1"})
  void anIncarnationThatNeverStoppedIsNotTakenForNone(String past, int busyKeyEvents)
      throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.busyKeyEvents = busyKeyEvents;
    scene = running(PAID, config);
    Entity old = scene.west.start("Order", 7);
    scene.pass(ofSeconds(5));
    Entity bank = paid(scene.west.start("Bank", 1));
    // The search from the ack is slow to reach the old incarnation, or the other to reach the new.
    for (int step = 0; step < (past.equals("short") ? 40 : 0); step++) {
      scene.pass(ofMillis(100));
      bank.wakes();
    }
    old.receives(bank.sends("charged"));
    scene.pass(ofSeconds(5));
    Sent go = scene.east.start("Order", 7).wakes().sends("go");
    Entity dock = scene.east.start("Dock", 1).receives(go);
    for (int step = 0; step < (past.equals("long") ? 400 : 0); step++) {
      scene.pass(ofMillis(100));
      dock.wakes();
    }

    assertThat(release(dock)).isEqualTo(Verdict.UNCHECKED);
  }

  @ParameterizedTest
  @CsvSource({"Order, 5, 1", "Wallet, 5, 1", "Wallet, 5, 300"})
  void aRecoveryFollowsTheWriteThatItReadWhileTheWriterLivesOn(
      String kind, long writer, int seconds) {
    paid(scene.east.start("Order", 7, SHOP)).writes(71, 5);
    scene.pass(ofSeconds(seconds));

    assertThat(release(scene.west.start(kind, 7, SHOP).recovers(71, writer)))
        .isEqualTo(Verdict.HELD);
  }

  @ParameterizedTest
  @CsvSource({"Order, true, HELD", "Order, false, UNCHECKED", "Wallet, true, UNCHECKED"})
  void aRecoveryThatNamesNoWriterMayBeFromAnotherStore(
      String kind, boolean oneCluster, Verdict expected) {
    scene.east.seesMember(SHOP, 1);
    scene.west.seesMember(SHOP, oneCluster ? 1 : 2);
    paid(scene.east.start("Order", 7, SHOP)).writes(71, 5);
    scene.pass(ofSeconds(1));

    assertThat(release(scene.west.start(kind, 7, SHOP).recovers(71, UNNAMED))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"before, HELD", "after, VIOLATED", "in two stores at once, UNCHECKED"})
  void aRecoveryFollowsWhatWasDoneBeforeItsSnapshotWasAskedFor(String paid, Verdict expected) {
    Entity order = scene.east.start("Order", 7, SHOP);
    Strand store = scene.east.task(paid.equals("after") ? order.wakes() : paid(order));
    if (paid.equals("after")) {
      paid(order);
    } else if (paid.contains("two")) {
      scene.west.task(scene.west.start("Order", 7, DEPOT).wakes()).writes(71, 5);
    }
    store.writes(71, 5);
    scene.pass(ofSeconds(1));

    assertThat(release(scene.west.start("Wallet", 7, SHOP).recovers(71, 5))).isEqualTo(expected);
  }

  @Test
  void aRecoveryIsFoundFromTheWriteIfTheTriggersPastIsLong() {
    paid(scene.east.start("Order", 7, SHOP)).writes(71, 5);
    scene.pass(ofSeconds(1));
    Entity wallet = scene.west.start("Wallet", 7, SHOP).recovers(71, 5);
    for (int step = 0; step < 600; step++) {
      scene.pass(ofMillis(100));
      wallet.wakes();
    }

    assertThat(release(wallet)).isEqualTo(Verdict.HELD);
  }

  @Test
  void aWalkInAHotKeyFollowsARecoveryToo() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.busyKeyEvents = 1;
    scene = running(PAID, config);
    paid(scene.east.start("Order", 7, SHOP)).writes(71, 5);
    scene.pass(ofSeconds(1));

    assertThat(release(scene.west.start("Wallet", 7, SHOP).recovers(71, 5)))
        .isEqualTo(Verdict.HELD);
  }

  @Test
  void whatTheWriterDidAfterItsWriteIsNotRecovered() {
    paid(scene.east.start("Order", 7, SHOP).wakes().writes(71, 5));
    scene.pass(ofSeconds(1));

    assertThat(release(scene.west.start("Wallet", 7, SHOP).recovers(71, 5)))
        .isEqualTo(Verdict.VIOLATED);
  }

  @ParameterizedTest
  @CsvSource({"5, HELD", "6, VIOLATED", "0, UNCHECKED"})
  void anotherServiceRecoversTheSameEventOnlyIfItNamesTheWriter(long writer, Verdict expected) {
    paid(scene.east.start("Order", 7, SHOP)).writes(71, 5);
    scene.pass(ofSeconds(1));

    assertThat(release(scene.west.start("Order", 7, DEPOT).recovers(71, writer)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "71, 5, 1, HELD",
    "71, 5, 300, HELD",
    "81, 5, 1, HELD",
    "71, 0, 1, UNCHECKED",
    "71, 0, 300, UNCHECKED",
    "0, 0, 1, UNCHECKED",
    "0, 0, 300, UNCHECKED",
    "72, 5, 1, UNCHECKED"
  })
  void aPersistentActorGoesOnElsewhereOnlyWithTheStateThatItLeft(
      long state, long writer, int seconds, Verdict expected) {
    paid(account(scene.east).wakes().writes(71, 5)).leaves(81, 5).leaves(71, 5).stops();
    scene.pass(ofSeconds(seconds));
    Entity next = account(scene.west);

    assertThat(release(state == 0 ? next : next.recovers(state, writer))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "undated, UNCHECKED",
    "undated after monitored writes, UNCHECKED",
    "recent, UNCHECKED",
    "older than the window, VIOLATED",
    "recovered by another, VIOLATED"
  })
  void whatNoMonitoredNodeWroteIsAnUnknownPast(String event, Verdict expected) {
    scene.pass(ofMinutes(70));
    if (event.endsWith("writes")) {
      scene.west.start("Order", 9, SHOP).wakes().writes(91, 5);
      scene.pass(ofSeconds(1));
    }
    int minutes = event.equals("recent") ? 30 : event.startsWith("older") ? 65 : 0;
    Entity order = scene.east.start("Order", 7, SHOP).recoversEventOfAge(71, ofMinutes(minutes));

    assertThat(release(event.endsWith("another") ? scene.east.start("Order", 8, SHOP) : order))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, true, UNCHECKED", "false, true, VIOLATED", "true, false, VIOLATED"})
  void aLostNodeMayHaveRunItsFirstPersistentActor(
      boolean canPersist, boolean journalIsUsed, Verdict expected) throws RuleException {
    scene =
        running(
            """
            rule paid {
              when any sends Release(shipment: s)
              must be followed by any receives Ack(shipment: s) within 2s
            }
            """,
            new EngineConfig(256 << 20));
    if (canPersist) {
      scene.west.canPersist();
    }
    scene.pass(ofSeconds(1));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    Entity order = scene.east.start("Order", 7, SHOP).wakes();
    order.sends(new Release(7));
    if (journalIsUsed) {
      // A write in the trigger's own future would be a crossing, which any lost node may read.
      scene.east.start("Order", 8, SHOP).wakes().writes(71, 5);
    }

    assertThat(verdict()).isEqualTo(expected);
  }

  @Test
  void anIncarnationWhoseStartWasWithheldIsNotPutAfterItsTwin() throws RuleException {
    scene = running("", new EngineConfig(256 << 20));
    scene.east.seesMember(SHOP, 1);
    scene.west.seesMember(SHOP, 1);
    Entity first = scene.east.start("Order", 7, SHOP);
    scene.pass(ofSeconds(1));
    scene.apply(PAID);
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(5));
    paid(scene.west.start("Order", 7, SHOP)).stops();
    scene.pass(ofMinutes(5));

    assertThat(release(first)).isEqualTo(Verdict.UNCHECKED);
  }

  @ParameterizedTest
  @CsvSource({"stopped, 1, HELD", "stopped, 2, UNCHECKED", "twin, 1, UNCHECKED"})
  void aTwinDoesNotHideTheWayFromAStopToALaterStart(String told, int cluster, Verdict expected) {
    Node north = scene.join("north");
    scene.east.seesMember(SHOP, 1);
    north.seesMember(SHOP, 1);
    scene.west.seesMember(SHOP, cluster);
    Sent word = paid(scene.east.start("Payment", 7, SHOP)).sends("paid");
    Entity stopped = scene.east.start("Order", 7, SHOP);
    Entity twin = north.start("Order", 7, SHOP);
    scene.pass(ofSeconds(1));
    (told.equals("twin") ? twin : stopped).receives(word);
    stopped.stops();
    scene.pass(ofSeconds(1));
    Sent go = scene.west.start("Order", 7, SHOP).wakes().sends("go");
    scene.pass(ofSeconds(1));

    assertThat(release(scene.west.start("Dock", 1, SHOP).receives(go))).isEqualTo(expected);
  }

  @Test
  void aRestartJustAfterARecordDoesNotVouchForThatRecordsIncarnation() {
    Entity first = scene.east.start("Order", 7);
    scene.east.losesItsBatch();
    scene.pass(ofSeconds(5));
    paid(scene.west.start("Order", 7)).stops();
    scene.pass(ofMinutes(5));
    first.wakes().sends(new Release(7));
    first.stops();
    scene.east.start("Order", 7);

    assertThat(verdict()).isEqualTo(Verdict.UNCHECKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsAddAcrossIncarnationsThatBecomePersistentAfterTheirStart(boolean isLate)
      throws RuleException {
    scene =
        running(
            """
            rule paid {
              when Dock sends Release(shipment: s)
              must be followed by Account(s) sends Ack(shipment: s) within 2 steps or 5s
            }
            """,
            new EngineConfig(256 << 20));
    Entity first = lateAccount();
    first.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    if (isLate) {
      first.wakes();
    }
    first.stops();
    lateAccount().wakes().sends(new Ack(7));

    assertThat(verdict()).isEqualTo(isLate ? Verdict.VIOLATED : Verdict.HELD);
  }

  @Test
  void anActorThatBecomesPersistentAfterItsStartHasStartedOnce() throws RuleException {
    scene =
        running(
            "rule paid { when Account(s) starts must not be preceded by Account(s) starts within 1s }",
            new EngineConfig(256 << 20));
    lateAccount();

    assertThat(verdict()).isEqualTo(Verdict.HELD);
  }

  private static Scene running(String rules, EngineConfig config) throws RuleException {
    Scene scene = new Scene(config, rules);
    scene.pass(ofSeconds(6));
    return scene;
  }

  private Entity account(Node node) {
    return node.spawn(Account.class, "7", 7, scene.fromOutside(BuiltIn.SPAWN));
  }

  private Entity lateAccount() {
    return scene
        .east
        .spawn(Account.class, "7", 0, scene.fromOutside(BuiltIn.SPAWN))
        .becomesPersistent(7);
  }

  private Entity paid(Entity actor) {
    return actor.receives(scene.fromOutside(new Ack(7)));
  }

  private Verdict release(Entity actor) {
    actor.wakes().sends(new Release(7));
    return verdict();
  }

  private Verdict verdict() {
    scene.pass(ofSeconds(8));
    RuleCounts counts = scene.counts("paid");
    assertThat(counts.triggers()).isEqualTo(1);
    assertThat(counts.open()).isZero();
    return counts.held() == 1
        ? Verdict.HELD
        : scene.reports().isEmpty() ? Verdict.UNCHECKED : Verdict.VIOLATED;
  }
}

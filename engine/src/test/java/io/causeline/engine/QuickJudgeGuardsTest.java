package io.causeline.engine;

import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.event;
import static io.causeline.engine.Services.reads;
import static io.causeline.engine.Services.stores;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.TENTATIVE;
import static io.causeline.wire.RecordKind.WITHDRAWN;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.causeline.engine.QuickJudgeTest.A;
import io.causeline.engine.QuickJudgeTest.B;
import io.causeline.engine.QuickJudgeTest.C;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Strand;
import io.causeline.engine.SlowDock.Player;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.RuleCost;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** In each scene one guard of the short path decides. Each is played with and without that path. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class QuickJudgeGuardsTest {
  private static final String UNTIL_THE_END =
      "history from C(k: x, v: 1) until C(k: x, v: 2) when A(k: x) must be followed by B(k: x)";

  @Parameter boolean quickly;

  private final EngineConfig config = new EngineConfig(64 << 20);

  @Test
  void anEventPastTheFrontierMayFollowTheEndOfItsHistory() throws RuleException {
    Scene scene = scene(UNTIL_THE_END);
    Entity dock = scene.east.start("Dock", 1);
    passWithPoorClocks(scene, 10);
    send(dock, new C(7, 1), new A(7, 1));
    passWithPoorClocks(scene, 2);
    send(dock, new C(7, 2), new B(7, 1, 9));
    scene.pass(ofSeconds(8));

    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.reports()).hasSize(1);
  }

  @Test
  void aThinnedBusyKeyMayShrinkToOneEvent() throws RuleException {
    config.busyKeyEvents = 1;
    Scene scene =
        scene(
            """
            when Dock sends Release(shipment: s)
            must not be preceded by 3 of any receives Load(shipment: s) within 1m""");
    var yard = new SlowDock(scene);
    IntStream.range(0, 3).forEach(at -> yard.dock.receives(STEP, "Load", yard.shop.sends("Load")));
    scene.pass(ofSeconds(1));
    // The key keeps 400 events. These push out two of the three, and are then stashed.
    List<Player> others =
        Stream.generate(() -> yard.new Player(SlowDock.role("Crane"))).limit(399).toList();
    others.forEach(other -> other.receives(TENTATIVE, "Load", yard.shop.sends("Load")));
    scene.pass(ofSeconds(1));
    others.forEach(other -> other.tells(WITHDRAWN, other.last, other.role));
    scene.pass(ofSeconds(1));
    yard.dock.sends("Release");
    scene.pass(ofSeconds(8));

    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
  }

  @Test
  void aTriggerThatWaitedForAnOutcomeStopsHoldingItsPartitionBack() throws RuleException {
    Scene scene =
        scene(
            """
            when Shop sends Load(shipment: s)
            must not be followed by Dock receives Load(shipment: s) within 1m""");
    SlowDock yard = new SlowDock(scene).beginsSlowStep();
    scene.pass(ofSeconds(1));
    Instant stashed = scene.now();
    yard.ends(WITHDRAWN);

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.checkedThrough()).isAfter(stashed);
  }

  @Test
  void anUncheckedTriggerIsNotCountedAsHeldToo() throws RuleException {
    Scene scene = scene("when C(k: x) must be preceded by B(k: x)");
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    scene.apply(rule(UNTIL_THE_END));
    scene.east.takePlan();
    scene.west.takePlan();
    scene.pass(ofSeconds(2));
    send(dock, new A(7, 1));
    scene.pass(ofHours(25));
    send(dock, new B(7, 1, 9));
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("r").unchecked()).isEqualTo(1);
    assertThat(scene.counts("r").held()).isZero();
  }

  @Test
  void twoTriggersWithAnUnlessAreHeldByOneEvent() throws RuleException {
    Scene scene =
        scene(
            """
            when A(k: x, v: y)
            must be followed by B(k: x) unless C(k: x, v: y) between within 5s""");
    send(scene.east.start("Dock", 1), new A(7, 1), new A(7, 2), new B(7, 1, 9));

    assertThatNoException().isThrownBy(() -> scene.pass(ofSeconds(8)));
    assertThat(scene.counts("r").held()).isEqualTo(2);
  }

  @Test
  void aSequenceIsJudgedOnceTheClocksErrorHasPassed() throws RuleException {
    Scene scene = scene("when A(k: x) then B(k: x) must be preceded by C(k: x)");
    passWithPoorClocks(scene, 10);
    send(scene.east.start("Dock", 1), new C(7, 1), new A(7, 1), new B(7, 1, 9));
    // The frontier passes the trigger after 9 rounds, and the error after 8 more.
    passWithPoorClocks(scene, 13);
    assertThat(scene.engine.judgedQuickly()).isZero();

    scene.pass(ofSeconds(3));
    assertThat(scene.engine.judgedQuickly()).isEqualTo(quickly ? 1 : 0);
    assertThat(scene.counts("r").held()).isEqualTo(1);
  }

  @Test
  void anEventOfUnknownOrderIsAskedAboutThoughLaterOnesHold() throws RuleException {
    Scene scene = scene("when A(k: x) must be followed by 2 of B(k: x) within 5s");
    Entity dock = scene.east.start("Dock", 1);
    send(dock, new A(7, 1));
    send(scene.east.start("Dock", 2), new B(7, 1, 9));
    send(dock, new B(7, 2, 9), new B(7, 3, 9));
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("r").held()).isEqualTo(1);
    assertThat(questionsOfTheRule(scene)).isPositive();
  }

  @Test
  void theSearchForAnUnconfirmedPersistsIsChargedToItsRule() throws RuleException {
    Scene scene =
        scene("when B(k: x) must not be preceded by any persists Ack(shipment: x) within 5s");
    scene.pass(ofSeconds(6));
    scene.east.start("Payment", 7).wakes().records(stores(2));
    Strand reader = scene.west.thread("reader");
    reader.records(reads(event(2, PROOF)));
    reader.sends(new B(7, 1, 9));
    scene.pass(ofMillis(200));

    assertThat(questionsOfTheRule(scene)).isPositive().isEqualTo(scene.engine.questions());
  }

  @Test
  void aSpentBudgetStopsEvenTheUsualTriggersOfItsPartition() throws RuleException {
    Scene scene = scene("when A(k: x) then C(k: x) then B(k: x) must be preceded by A(k: x, v: 2)");
    long neighbour =
        LongStream.iterate(8, k -> k + 1)
            .filter(k -> Keys.partition("r", List.of(k)) == Keys.partition("r", List.of(7L)))
            .findFirst()
            .orElseThrow();
    Entity dock = scene.east.start("Dock", 1);
    passWithPoorClocks(scene, 10);
    // Timers that are due together go off in reverse, so this key is judged second.
    send(dock, new A(neighbour, 2), new C(neighbour, 1), new B(neighbour, 1, 9));
    // Each B tries every pair of an A and a C, and finds it in the wrong order.
    IntStream.range(0, 220).forEach(at -> send(dock, new C(7, 1)));
    IntStream.range(0, 220).forEach(at -> send(dock, new A(7, 1)));
    IntStream.range(0, 350).forEach(at -> send(dock, new B(7, 1, 9)));
    passWithPoorClocks(scene, 1);
    scene.pass(ofSeconds(4));

    assertThat(scene.counts("r").unchecked()).isPositive();
    assertThat(scene.counts("r").held()).isZero();
  }

  @Test
  void aPlainTriggerThatWaitedForAnEndOfItsHistoryStopsHoldingBack() throws RuleException {
    Scene scene =
        scene(
            """
            history from Shop sends Hurry(shipment: s) until Dock receives Load(shipment: s)
            when Shop sends Bill(shipment: s) must be followed by Shop sends Paid(shipment: s)""");
    SlowDock yard = new SlowDock(scene).beginsSlowStep();
    scene.pass(ofSeconds(1));
    Instant stashed = scene.now();
    yard.ends(WITHDRAWN);

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.checkedThrough()).isAfter(stashed);
  }

  private Scene scene(String body) throws RuleException {
    config.judgesQuickly = quickly;
    return new Scene(config, rule(body));
  }

  private static String rule(String body) {
    return "rule r { " + body.replaceAll("[ABC][(]", "any sends $0") + " }";
  }

  private static void send(Entity sender, Object... messages) {
    Stream.of(messages).forEach(message -> sender.wakes().sends(message));
  }

  /** The frontier then lies several slices behind the latest cells. */
  private static void passWithPoorClocks(Scene scene, int rounds) {
    for (int round = 0; round < rounds; round++) {
      scene.west.statesClockError(ofMillis(400));
      scene.pass(ofMillis(100));
    }
  }

  private static long questionsOfTheRule(Scene scene) {
    return scene.engine.takeCosts().values().stream().mapToLong(RuleCost::questions).sum();
  }
}

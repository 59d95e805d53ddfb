package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.PlainJudgeTest.A;
import io.causeline.engine.PlainJudgeTest.B;
import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row keeps an event's values only while they are needed, and an id that is a field once. */
class ValuesInRowsTest {
  private static final String LONG_TEXT = "a text of some length, ".repeat(10);

  @Test
  void valuesGoWithTheLastUseThatNeedsThem() throws RuleException {
    var scene =
        new Scene(
            """
            rule r { when any sends A(k: x, v: y) must be followed by any sends B(k: x) within 1s }
            rule s { when any sends C(k: x) must be preceded by any sends A(k: x) within 1h }""");
    Entity dock = scene.east.start("Dock", 1);
    dock.wakes().sends(new A(7, LONG_TEXT));
    scene.pass(ofSeconds(1).dividedBy(2));
    assertThat(scene.engine.stateBytes()).isGreaterThan(LONG_TEXT.length());

    dock.wakes().sends(new B(7, 1));
    scene.pass(ofSeconds(3));
    assertThat(scene.engine.stateBytes()).isBetween(1L, (long) LONG_TEXT.length());
  }

  @Test
  void anUndecidedEventKeepsItsValuesUntilItsOutcome() throws RuleException {
    var yard =
        new SlowDock(
            """
            when Shop sends Load(shipment: s)
            must be followed by Shop sends Bill(shipment: s) within 5s
            must be followed by Dock receives Load(shipment: s) within 5s""");
    Role unsure =
        new Role(
            "Dock",
            List.of("Dock", "Crane"),
            "Dock",
            Role.Nature.PLAIN,
            1,
            0,
            true,
            0,
            true,
            false,
            0,
            "",
            "");
    long load = yard.shop.sends("Load");
    yard.shop.sends("Bill");
    SlowDock.Player dock = yard.new Player(unsure);
    long start = dock.last;
    long step = dock.receives(RecordKind.STEP, "Load", load);
    yard.scene.pass(ofSeconds(1));
    dock.tells(RecordKind.CONFIRMED, start, SlowDock.role("Dock"));
    dock.tells(RecordKind.CONFIRMED, step, SlowDock.role("Dock"));
    yard.scene.pass(ofSeconds(8));

    assertThat(yard.scene.reports()).isEmpty();
    assertThat(yard.scene.counts("r").held()).isEqualTo(2);
  }

  @Test
  void anIdThatIsAlsoAFieldIsKeptOnce() throws RuleException {
    var scene =
        new Scene(
            "rule r { when Dock(d) sends A(k: x, v: y) must cause any sends B(k: x) within 2s }");
    scene.east.start("Dock", LONG_TEXT, 0).wakes().sends(new A(7, LONG_TEXT));
    scene.pass(ofSeconds(1));
    assertThat(scene.engine.stateBytes()).isLessThan(2L * LONG_TEXT.length());

    scene.pass(ofSeconds(3));
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.reports().get(0).bindings()).containsEntry("d", LONG_TEXT);
  }

  @Test
  void twoIdsThatAreTheSameFieldMayStillDiffer() throws RuleException {
    var scene =
        new Scene(
            """
            rule r {
              when Dock(d) sends B(k: x, v: y)
              must be preceded by Dock(d) sends A(k: x, v: z) or any sends C(k: x) within 5s
            }""");
    scene.pass(ofSeconds(6));
    Scene.Sent sent = scene.east.start("Dock", "north", 0).wakes().sends(new A(7, "north"));
    scene.east.start("Dock", "south", 0).receives(sent).sends(new B(7, "south"));
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.reports()).hasSize(1);
  }
}

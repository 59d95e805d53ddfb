package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import io.causeline.wire.RecordKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Triggers that look plain, but whose clocks, values or witnesses do not hold them. */
class PlainJudgeTest {
  record A(long k, Object v) {}

  record B(long k, Object v) {}

  record C(long k, Object v) {}

  /** H stands for a history from C1 until C2. The verdicts are the held, violated and unchecked. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 1 0 | A1 B1 next a1 B1          | when B() must be preceded by A()
          0 1 0 | A1 B1                     | when B() must be caused by A()
          1 1 0 | A1 5 B1 next A1 12 B1     | when B() must be preceded by A() within 1s
          0 0 1 | poor 2 A1 9 B1            | when B() must be preceded by A(v: 1) within 1s
          1 1 0 | A1 B1 next A1 B2          | when B(v: y) must be preceded by A(v: y)
          0 2 0 | Aorder-of-today-1 Border-of-today-2 next Aan-order-1 Bno-order-1 \
          | when B(v: y) must be preceded by A(v: y)
          1 1 0 | A1 B1 next A1 30 B1       | when A() must be followed by B() within 2s
          1 0 0 | A1 5 B1                   | when A() must be followed by B() within 2s
          1 1 0 | A1 B1 B1 next A1 B1       | when A() must be followed by 2 of B() within 2s
          1 1 0 | A1 B1 next A1 C3 C3 C3 B1 | when A() must be followed by Dock(1) sends  B() within 2 steps
          1 1 0 | C1 A1 B1 C2 next C1 A1 C2 B1 | H when A() must be followed by B()
          0 1 0 | C1 A1 5 C2                | H when A() must be followed by B()
          0 1 0 | C1 5 B1                   | H when B() must be preceded by A()
          0 1 0 | A1 C3 C3 C3               | when A() must be followed by Dock(1) sends  B() within 2 steps or 1h
          0 0 1 | C1 5 C2 5 A1              | H when A() must be followed by B()
          0 1 0 | C1 A1 C2 B1 C2            | H when A() must be followed by B()
          1 0 0 | C3 A1 B1 next C3 a1 B1    | when A() then B() must be preceded by C()
          1 0 0 | poor 9 A1 B1 next A1 1 A1 | when A() then B() must be preceded by A()
          2 0 0 | poor 9 A1 B1 next A1 3 B1 | when A() must be followed by B() within 5s
          1 1 0 | A1 49 B1 next A1 90 B1    | when B() must be preceded by A() within 5s
          0 1 0 | A1 B1                     | when A() must not be followed by B() within 2s
          0 1 0 | A1 C1 B1                  | when B() must be preceded by A() unless C() between
          1 0 0 | A1 relay relay B1         | when B() must be preceded by A() through Relay within 5s
          0 1 0 | A1 relay relay B1         | when B() must be preceded by A() through Payment within 5s
          1 0 0 | C1 A1 5 B1                | H when A() must be followed by B()
          0 0 1 | C1 A1 lose B1             | H when A() must be followed by B()
          0 1 0 | A1                        | when A() must be followed by B() within 2s
          0 0 1 | poor 9 A1 52 B1           | when B() must be preceded by A() within 5s
          0 0 1 | poor 9 A1 153 B1          | when B() must not be preceded by A() within 15s
          0 0 1 | poor 11 A1 153 B1         | when B() must not be preceded by A() within 15s
          1 0 0 | A1 150 B1                 | when A() must be followed by Dock(1) sends  B() within 2 steps
          """)
  void bothPathsGiveTheseVerdicts(String verdicts, String sends, String rule) throws RuleException {
    Scene quick = play(true, rule, sends);
    Scene general = play(false, rule, sends);

    RuleCounts counts = quick.counts("r");
    assertThat(counts).isEqualTo(general.counts("r"));
    assertThat(quick.reports()).isEqualTo(general.reports());
    assertThat(quick.gaps()).isEqualTo(general.gaps());
    assertThat(counts.held() + " " + counts.violated() + " " + counts.unchecked())
        .isEqualTo(verdicts);
  }

  @Test
  void aStepThatIsWithdrawnHoldsNothing() throws RuleException {
    var scene =
        new Scene(
            """
            rule r {
              when Shop sends Load(shipment: s)
              must be followed by Dock receives Load(shipment: s) within 2s
            }""");
    SlowDock yard = new SlowDock(scene).beginsSlowStep();
    scene.pass(ofSeconds(1));
    yard.ends(RecordKind.WITHDRAWN);
    scene.pass(ofSeconds(3));

    assertThat(scene.counts("r").held()).isZero();
    assertThat(scene.reports()).hasSize(1);
  }

  @Test
  void anEventThatOverhangsItsSliceWaitsForAnEndThatIsYetToBeRead() throws RuleException {
    var yard =
        new SlowDock(
            """
            history from Shop sends Open(shipment: s) until Dock sends Close(shipment: s)
            when Shop sends Load(shipment: s) must be followed by Shop sends Bill(shipment: s)""");
    yard.shop.sends("Open");
    yard.shop.sends("Load");
    yard.shop.microsAhead = 400_000;
    yard.shop.sends("Bill");
    yard.scene.pass(ofMillis(200));
    yard.dock.sends("Close");
    yard.scene.pass(ofSeconds(3));

    assertThat(yard.scene.counts("r").triggers()).isEqualTo(1);
    assertThat(yard.scene.counts("r").held()).isZero();
  }

  /**
   * A send is a type and a value. One actor makes them, but for those in lower case. A number lets
   * so many tenths of a second pass, and "next" goes on to another key. After a "relay", a new
   * actor sends for a message from the last.
   */
  private static Scene play(boolean quickly, String rule, String sends) throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.judgesQuickly = quickly;
    String body =
        rule.replace("H ", "history from C(v: 1) until C(v: 2) ")
            .replaceAll("(?<!  )[ABC][(]", "any sends $0")
            .replaceAll("[ABC][(]", "$0k: x, ")
            .replace(", )", ")");
    var scene = new Scene(config, "rule r { " + body + " }");
    scene.pass(ofSeconds(1));
    Entity dock = scene.east.start("Dock", 1);
    Entity other = scene.west.start("Dock", 2);
    long key = 7;
    int relays = 0;
    Scene.Sent last = scene.fromOutside(new C(0, 0));
    boolean poor = false;
    for (String send : sends.split(" ", -1)) {
      if (send.equals("next")) {
        key++;
      } else if (send.equals("relay")) {
        last = relays == 0 ? last : dock.sends(new C(0, 0));
        dock = scene.east.start("Relay", relays++).receives(last);
      } else if (send.equals("lose")) {
        scene.west.declaresLoss("its ring was full");
      } else if (send.equals("poor")) {
        poor = true;
      } else if (Character.isDigit(send.charAt(0))) {
        for (int left = Integer.parseInt(send); left > 0; left--) {
          scene.east.statesClockError(ofMillis(poor ? 200 : 0));
          scene.pass(ofMillis(100));
        }
      } else if (relays > 0) {
        dock.sends(message(send, key));
      } else {
        last =
            (Character.isLowerCase(send.charAt(0)) ? other : dock)
                .wakes()
                .sends(message(send, key));
      }
    }
    scene.pass(ofSeconds(6));
    return scene;
  }

  private static Object message(String send, long key) {
    return switch (Character.toUpperCase(send.charAt(0))) {
      case 'A' -> new A(key, send.substring(1));
      case 'B' -> new B(key, send.substring(1));
      default -> new C(key, send.substring(1));
    };
  }
}

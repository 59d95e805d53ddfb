package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Triggers that the short path must decide, and others that only look as if it could. */
class QuickJudgeTest {
  record A(long k, Object v) {}

  record B(long k, Object v, long w) {}

  record C(long k, Object v) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          when B(k: x) must be preceded by A(k: x)                                | A1 B1
          when A(k: x, v: y) must be followed by B(k: x, v: y) within 5s          | Aten wait Bten
          when A(k: x, v: y) then B(k: x, v: y) must be preceded by C(k: x)       | Aten C1 Bten
          when B(k: x) must be preceded by 2 of A(k: x)                           | A1 A1 B1
          when B(k: x) must be preceded by 2 distinct y of A(k: x, v: y)          | A1 A1 A2 B1
          when A(k: x) must not be followed by 2 of B(k: x) within 5s             | A1 B1
          when A(k: x) must not be concurrent with A(k: x) within 5s              | A1
          when A(k: x) then C(k: x) then B(k: x) must be preceded by A(k: x)      | A1 C1 B1
          """)
  void itHoldsThese(String rule, String sends) throws RuleException {
    Scene scene = playBothWays(rule, sends);

    assertThat(verdicts(scene)).isEqualTo("held");
    assertThat(scene.engine.judgedQuickly()).isPositive();
    assertThat(scene.engine.questions()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          violated  | A1                   | when A(k: x) must be preceded by A(k: x)
          violated  | A1 A1 B1             | when B(k: x) must be preceded by 2 distinct y of A(k: x, v: y)
          violated  | Aten Btea            | when B(k: x, v: y) must be preceded by A(k: x, v: y)
          violated  | A1 B1                | when B(k: x, v: y) must be preceded by A(k: x, v: z) where z > y
          violated  | A1 A1 A1 A1 A1 A1 A1 B1 | when B(k: x) must not be preceded by 7 of A(k: x)
          violated  | C1 A2 B1             | when A(k: x, v: y) then B(k: x) must be preceded by C(k: x, v: y)
          violated  | A1 B1                | when B(k: x, v: y) or B(k: x, w: y) \
          must be preceded by A(k: x, v: z) where z >= y
          unchecked | A? B1                | when B(k: x) must be preceded by A(k: x, v: 1)
          unchecked | A1 B?                | when B(k: x, v: 1) must be preceded by A(k: x)
          unchecked | C1 A1 wait lose wait B1 | \
          history from C(k: x, v: 1) until C(k: x, v: 2) when A(k: x) must be followed by B(k: x)
          """)
  void itLeavesTheseToTheGeneralPath(String verdict, String sends, String rule)
      throws RuleException {
    Scene scene = playBothWays(rule, sends);

    assertThat(verdicts(scene)).as("%s", scene.counts("r")).isEqualTo(verdict);
  }

  private static Scene playBothWays(String rule, String sends) throws RuleException {
    Scene quick = play(true, rule, sends);
    Scene general = play(false, rule, sends);
    assertThat(quick.reports()).isEqualTo(general.reports());
    assertThat(quick.gaps()).isEqualTo(general.gaps());
    assertThat(quick.counts("r")).isEqualTo(general.counts("r"));
    return quick;
  }

  /** One actor sends them all, for one key. Each is a type and a value, and ? is unreadable. */
  private static Scene play(boolean quickly, String rule, String sends) throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.judgesQuickly = quickly;
    var scene = new Scene(config, "rule r { " + rule.replaceAll("[ABC][(]", "any sends $0") + " }");
    scene.pass(ofSeconds(1));
    Entity dock = scene.east.start("Dock", 1);
    for (String send : sends.split(" ", -1)) {
      switch (send) {
        case "wait" -> scene.pass(ofSeconds(2));
        case "lose" -> scene.west.declaresLoss("its ring was full");
        default -> dock.wakes().sends(message(send));
      }
    }
    scene.pass(ofSeconds(8));
    return scene;
  }

  private static Object message(String send) {
    Object value = send.endsWith("?") ? new Object() : send.substring(1);
    return switch (send.charAt(0)) {
      case 'A' -> new A(7, value);
      case 'B' -> new B(7, value, 9);
      default -> new C(7, value);
    };
  }

  private static String verdicts(Scene scene) {
    RuleCounts counts = scene.counts("r");
    return (counts.held() > 0 ? "held" : "")
        + (counts.violated() > 0 ? "violated" : "")
        + (counts.unchecked() > 0 ? "unchecked" : "");
  }
}

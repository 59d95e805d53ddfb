package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.RuleCost;
import io.causeline.rules.RuleException;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** How time, state and questions are divided among rules. */
class RuleCostTest {
  private record Often(long id) {}

  private record Seldom(long id) {}

  private record Grant(long id) {}

  private static final String RULES =
      """
      rule often {
        when Yard sends Refund(id: n)
        must be preceded by Gate sends Often(id: n) within 30s
      }
      rule seldom {
        when Yard sends Grant(id: n)
        must be preceded by Gate sends Seldom(id: n) within 30s
      }
      """;

  private final Scene scene;
  private long judgingMicros = 77_000_000;
  private Map<String, RuleCost> costs = Map.of();

  RuleCostTest() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.judgingMicros = () -> judgingMicros;
    scene = new Scene(config, RULES);
    Entity gate = scene.east.start("Gate", 1);
    for (int id = 0; id < 40_000; id++) {
      gate.wakes().sends(id % 4 == 0 ? new Seldom(id) : new Often(id));
      if (id % 2_000 == 0) {
        scene.pass(ofMillis(100));
      }
    }
  }

  @Test
  void timeAndStateGoByEachRulesEvents() {
    judgingMicros += 1_000_000;
    measureAfter(2);

    assertThat(cost("seldom").cpuMicros()).isBetween(200_000L, 2_000_000L);
    assertThat(cost("often").cpuMicros())
        .isCloseTo(3 * cost("seldom").cpuMicros(), withinPercentage(15));
    assertThat(cost("seldom").stateBytes() / 10_000).as("bytes an event").isBetween(48L, 100L);
    assertThat(cost("often").stateBytes())
        .isCloseTo(3 * cost("seldom").stateBytes(), withinPercentage(15));
  }

  @Test
  void questionsCountForTheRuleThatAsksAndStateGoesWithItsWindow() {
    scene.west.start("Yard", 1).wakes().sends(new Grant(39_996));
    measureAfter(2);

    assertThat(cost("often").questions()).isZero();
    assertThat(cost("seldom").questions()).isBetween(1L, scene.engine.questions());

    measureAfter(40);

    assertThat(cost("often")).isEqualTo(RuleCost.NONE);
  }

  private void measureAfter(int seconds) {
    for (int second = 0; second < seconds; second++) {
      scene.pass(ofSeconds(1));
    }
    costs = scene.engine.takeCosts();
  }

  private RuleCost cost(String rule) {
    return Objects.requireNonNull(costs.get(rule));
  }
}

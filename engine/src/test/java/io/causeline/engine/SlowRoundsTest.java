package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Cause;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cold monitor takes its slices in time, but each round of a search is slow. */
class SlowRoundsTest {
  private record Hop() {}

  private static final int FLOWS = 300;
  private static final int FLOWS_A_SLICE = 10;

  @Test
  void aRuleWithManyReportsDoesNotGiveWayToAShortDelay() throws RuleException {
    Scene scene = releasesAfterHops(25);

    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).hasSize(FLOWS);
  }

  @Test
  void itGivesWayToALongOne() throws RuleException {
    assertThat(releasesAfterHops(32).gaps()).anyMatch(gap -> gap.cause() == Cause.COSTLY_RULE);
  }

  @ParameterizedTest(name = "{0} s of replay, {1} s ago")
  @CsvSource({"4, 2, false", "4, 40, true", "0, 2, true"})
  void itDoesNotJustAfterAFailure(int replayed, int since, boolean givesWay) throws RuleException {
    Scene scene =
        releasesAfterHops(
            32,
            before -> {
              before.checkpoint(true);
              IntStream.range(0, replayed).forEach(second -> before.pass(ofSeconds(1)));
              before.restartMonitors();
              IntStream.range(0, since).forEach(second -> before.pass(ofSeconds(1)));
            });

    assertThat(scene.gaps().stream().anyMatch(gap -> gap.cause() == Cause.COSTLY_RULE))
        .isEqualTo(givesWay);
  }

  private static Scene releasesAfterHops(int hops) throws RuleException {
    return releasesAfterHops(hops, scene -> {});
  }

  /** Each hop lies in a slice of its own, and so costs its chain a round of 200 ms. */
  private static Scene releasesAfterHops(int hops, Consumer<Scene> before) throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.timeIsReal = true;
    long[] micros = {0};
    config.stopwatch = () -> micros[0] += 1_000;
    Scene scene = new Scene(config, PAID + "rule other { never Truck sends Confirm }");
    for (int second = 0; second < 10; second++) {
      scene.pass(ofSeconds(1));
    }
    before.accept(scene);
    scene.delayMessages(ofMillis(100));
    List<Sent> flows = new ArrayList<>();
    for (int slice = 0; slice < 120; slice++) {
      for (int flow = 0; flow < FLOWS; flow++) {
        int age = slice - flow / FLOWS_A_SLICE;
        if (age == 0) {
          flows.add(scene.fromOutside(new Hop()));
        } else if (age > 0 && age < hops) {
          Scene.Entity relay = scene.west.start("Relay", flow * hops + age);
          flows.set(flow, relay.receives(flows.get(flow)).sends(new Hop()));
        } else if (age == hops) {
          scene.east.start("Dock", flow).receives(flows.get(flow)).sends(new Release(flow));
        }
      }
      scene.pass(ofMillis(100));
    }
    return scene;
  }
}

package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late records are checked however large the state is, and never at the cost of the present. */
class LateWithLittleRoomTest {
  private static final String RULES =
      CONFIRMED + "rule no-ack { never any sends Ack(shipment: s) }";
  private static final int OPEN = 40_000;
  private static final int LATE = 300;

  private EngineConfig config = new EngineConfig(2 << 20);
  private final AtomicLong wordsTaken = new AtomicLong();
  private long wordsMax = Long.MAX_VALUE;
  private long opened;

  @ParameterizedTest(name = "the monitors restart: {0}")
  @ValueSource(booleans = {false, true})
  void copiesThatTheHeapCannotHoldAreKeptBesideTheRows(boolean restart) throws RuleException {
    Scene scene = sceneWithOpenMatches();
    breakRuleUnheard(scene);
    if (restart) {
      scene.checkpoint(true);
      scene.restartMonitors();
    }
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(60));
    assertThat(reports(scene, "no-ack")).isEqualTo(LATE);

    scene.pass(ofHours(2));
    assertThat(reports(scene, "confirmed")).isEqualTo(OPEN);
  }

  @Test
  void latePassesTakeTurnsWhenTheKeysNearlyFillTheHeap() throws RuleException {
    config.keysMax = OPEN / 2 * 21 / 20;
    Scene scene = sceneWithOpenMatches();
    breakRuleUnheard(scene);
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(60));

    assertThat(reports(scene, "no-ack")).isEqualTo(LATE);
    assertThat(scene.gaps()).noneMatch(gap -> gap.reason().contains("room"));
  }

  @Test
  void theRoomOfOneLateCheckServesTheNext() throws RuleException {
    Scene scene = sceneWithOpenMatches();
    long[] taken = new long[6];
    for (int round = 0; round < taken.length; round++) {
      breakRuleUnheard(scene);
      scene.west.becomes(Status.LIVE);
      scene.pass(ofSeconds(30));
      taken[round] = wordsTaken.get();
    }

    assertThat(reports(scene, "no-ack")).isEqualTo((long) taken.length * LATE);
    assertThat(taken[5]).isLessThan(taken[1] * 11 / 10);
  }

  @Test
  void copiesGiveTheirRoomToThePresent() throws RuleException {
    // With more heap, too few copies would lie beside the rows to make room for the new ones.
    config = new EngineConfig(3 << 19);
    Scene scene = sceneWithOpenMatches();
    breakRuleUnheard(scene);
    wordsMax = wordsTaken.get();
    open(scene, OPEN / 4);

    assertThat(scene.gaps()).noneMatch(gap -> gap.reason().contains("room"));
    scene.checkpoint(true);
    wordsMax = Long.MAX_VALUE;
    scene.restartMonitors();
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(30));
    assertThat(reports(scene, "no-ack"))
        .as("of the partitions that kept their copy")
        .isBetween(1L, LATE - 1L);
  }

  @Test
  void copiesThatFillTheRoomHoldNoLatePassUp() throws RuleException {
    Scene scene = sceneWithOpenMatches();
    wordsMax = wordsTaken.get() * 3 / 2;
    breakRuleUnheard(scene);
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(60));

    assertThat(reports(scene, "no-ack")).isGreaterThan(LATE / 3);
    assertThat(scene.gaps()).noneMatch(gap -> gap.reason().contains("room"));
  }

  @Test
  void aStateThatLeavesNoRoomIsCheckedLateOnTheHeap() throws RuleException {
    config = new EngineConfig(16 << 20);
    Scene scene = sceneWithOpenMatches();
    wordsMax = wordsTaken.get();
    open(scene, OPEN / 2);
    scene.pass(ofSeconds(20));

    for (int round = 1; round <= 2; round++) {
      breakRuleUnheard(scene);
      scene.west.becomes(Status.LIVE);
      scene.pass(ofSeconds(60));
      assertThat(reports(scene, "no-ack")).isEqualTo((long) round * LATE);
    }
    scene.pass(ofHours(2));
    assertThat(reports(scene, "confirmed")).isGreaterThan(OPEN / 2);
  }

  private Scene sceneWithOpenMatches() throws RuleException {
    config.stateMemory =
        longs -> wordsTaken.addAndGet(longs) > wordsMax ? null : LongBuffer.allocate(longs);
    Scene scene = new Scene(config, RULES);
    open(scene, OPEN);
    return scene;
  }

  private void open(Scene scene, int matches) {
    Entity dock = scene.east.start("Dock", opened);
    for (int match = 0; match < matches; match++) {
      dock.wakes().sends(new Release(opened++));
      scene.pass(ofMillis(match % 200 == 0 ? 100 : 0));
    }
    scene.pass(ofSeconds(2));
  }

  private static void breakRuleUnheard(Scene scene) {
    scene.west.fallsSilent();
    LongStream.range(0, LATE).forEach(id -> scene.west.thread("main").sends(new Ack(id)));
    scene.pass(ofSeconds(8));
  }

  private static long reports(Scene scene, String rule) {
    return scene.reports().stream().filter(report -> report.rule().equals(rule)).count();
  }
}

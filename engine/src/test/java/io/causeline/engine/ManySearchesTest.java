package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Searches that each fit the heap, and that together do not. */
class ManySearchesTest {
  record Hop(long left, String remark, List<String> labels) {}

  record Done(String label) {}

  private static Scene scene(long room, String rules) throws RuleException {
    return scene(room, HeapPool.unlimited(), rules);
  }

  private static Scene scene(long room, HeapPool heap, String rules) throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.heap = heap;
    config.chainBytesMax = room;
    return new Scene(config, rules);
  }

  private static long questionsOfHotKeys(int keys) throws RuleException {
    Scene scene =
        scene(
            2 << 20,
            "rule r { when Dock receives Done(label: l) must not be preceded by Dock receives Done(label: l) within 10s }");
    for (int key = 0; key < keys; key++) {
      Entity dock = scene.east.start("Dock", key).wakes();
      for (int retry = 0; retry < 400; retry++) {
        dock.receives(dock.sends(new Done("again " + key)));
      }
    }
    scene.pass(ofSeconds(2));
    assertThat(scene.counts("r").violated() + scene.counts("r").unchecked())
        .isGreaterThanOrEqualTo(399L * keys);
    return scene.engine.questions();
  }

  @Test
  void hotKeysShareOneRoomForTheirSearches() throws RuleException {
    assertThat(questionsOfHotKeys(48)).isLessThan(2 * questionsOfHotKeys(12));
  }

  @Test
  void answersThatComeAtOnceStayWithinTheRoomAndAllGetTheirReports() throws RuleException {
    long room = 500_000;

    assertThat(mostFetched(room, HeapPool.unlimited())).isBetween(room, room * 21 / 10);
  }

  /** heap-sum. */
  @Test
  void theirRoomShrinksWhileOtherUsesFillTheHeap() throws RuleException {
    var full = new HeapPool(100 << 20);
    full.share(HeapPool.Use.PIECE_INDEX, Long.MAX_VALUE).hold(60 << 20);

    assertThat(mostFetched(10_000_000, HeapPool.unlimited())).isGreaterThan(1_500_000);
    assertThat(mostFetched(10_000_000, full)).isLessThan(1_100_000);
  }

  private static long mostFetched(long room, HeapPool heap) throws RuleException {
    Scene scene =
        scene(
            room,
            heap,
            "show remark rule r { when Dock receives Hop(left: 0, labels[]: l) must be followed by any sends Done(label: l) within 1s }");
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    List<String> labels = IntStream.range(0, 300).mapToObj(at -> "p" + at).toList();
    dock.receives(scene.fromOutside(new Hop(20, "", labels)));
    for (int left = 19; left >= 0; left--) {
      dock.receives(dock.sends(new Hop(left, "x".repeat(200), labels)));
    }
    IntStream.range(0, 40).forEach(second -> scene.pass(ofSeconds(1)));

    assertThat(scene.reports()).hasSize(300);
    return scene.engine.mostFetchedBytes();
  }
}

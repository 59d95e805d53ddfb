package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.loss.Doubt;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch is retried and then given up, so that each of its ids gets a report with that chain. */
@SuppressWarnings("NullAway.Init") // Each test begins its own scene.
class LargeChainsTest {
  private static final String RULES =
      """
      show remark
      rule r {
        when Dock receives Hop(left: 0, labels[]: l)
        must be followed by any sends Done(label: l) within 1s
      }
      rule other { when Desk sends Done(label: l) must be followed by any receives Done(label: l) within 1s }
      """;

  record Hop(long left, String remark, List<String> labels) {}

  record Done(String label) {}

  private Scene scene;

  private void giveUpBatch(long room, int size, int retries) throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.chainBytesMax = room;
    scene = new Scene(config, RULES);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    List<String> labels = IntStream.range(0, size).mapToObj(at -> "p" + at).toList();
    dock.receives(scene.fromOutside(new Hop(retries, "", labels)));
    for (int left = retries - 1; left >= 0; left--) {
      dock.receives(dock.sends(new Hop(left, "x".repeat(200), labels)));
    }
  }

  private long megabytesToReport(int size) throws RuleException {
    giveUpBatch(256 << 20, size, 10);
    return Allocation.megabytesOf(() -> scene.pass(ofSeconds(4)));
  }

  @Test
  void theWorkGrowsNoFasterThanTheReports() throws RuleException {
    long small = megabytesToReport(100);

    assertThat(megabytesToReport(1_000)).isLessThan(15 * small);
    assertThat(scene.gaps()).isEmpty();
    assertThat(scene.reports()).hasSize(1_000).allMatch(Report::complete);
    assertThat(scene.reports().get(0).events())
        .filteredOn(event -> event.kind() == Event.Kind.RECEIVE)
        .extracting(event -> event.fields().get("labels[]"))
        .containsOnly("[p0, p1, p2, p3, p4, p5, p6, p7, p8, p9, and 990 more]");
  }

  @Test
  void aLoopOnOneKeyGivesWayOnceItsSearchesFillTheRoom() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.chainBytesMax = 1 << 20;
    scene =
        new Scene(
            config,
            "rule r { when Dock receives Done(label: l) must not be preceded by Dock receives Done(label: l) within 10s }");
    Entity dock = scene.east.start("Dock", 1).wakes();
    for (int retry = 0; retry < 3_000; retry++) {
      dock.receives(dock.sends(new Done("again")));
    }
    scene.pass(ofSeconds(2));

    assertThat(scene.engine.questions()).isLessThan(1_000);
    assertThat(scene.counts("r").violated() + scene.counts("r").unchecked())
        .isBetween(2_999L, 3_000L);
    assertThat(scene.gaps()).anyMatch(gap -> gap.reason().contains(Doubt.COSTLY.text));
  }

  /** The smaller room does not even hold the records from which the chains are made. */
  @ParameterizedTest
  @CsvSource({"10000000, FLOOD", "1000000, COSTLY"})
  void chainsThatDoNotFitTogetherAreMadeInTurnUnderAGapOfTheirRule(long room, Doubt doubt)
      throws RuleException {
    giveUpBatch(room, 100, 100);
    scene.west.start("Desk", 1).wakes().sends(new Done("lost"));
    for (int second = 0; second < 60; second++) {
      scene.pass(ofSeconds(1));
    }

    assertThat(scene.reports()).hasSize(101).allMatch(Report::complete);
    assertThat(scene.gaps())
        .anyMatch(gap -> gap.reason().contains(doubt.text))
        .allMatch(gap -> gap.rules().equals(List.of("r")));
  }
}

package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.StoryQuery;
import io.causeline.rules.RuleException;
import io.causeline.wire.Elements;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws rules and messages at the documented limits. Whatever they are, the monitors' work for one
 * slice, their state and a story's messages stay under fixed ceilings, and another rule is checked.
 */
class AtTheLimitsTest {
  private static final long CELL_BYTES = 2 << 20;

  /** Two monitors may each do 20 million units of work, at up to 200 bytes of garbage each. */
  private static final long ALLOCATED_MEGABYTES_MAX = 8_000;

  /** Each has a `when` and a clause, which may be repeated. In and Out never share an element. */
  private static final List<List<String>> RULES =
      List.of(
          List.of("Out(items[]: a)", "must not be preceded by In(items[]: a)"),
          List.of(
              "Out(bay: k, items[]: a)",
              "must not be preceded by In(bay: k, items[]: b) where a == b"),
          List.of(
              "In(bay: k, items[]: a)",
              "must not be followed by Out(bay: k, items[]: b) where a == b" + " + 0".repeat(100)),
          List.of(
              "In(bay: k, items[]: a) then Out(bay: k, items[]: b)",
              "must not be preceded by In(bay: k, remark: \"\")"),
          List.of(
              "In(bay: k, items[]: a) then Out(bay: k, items[]: b) where a == b",
              "must not be caused by In(bay: k)"),
          List.of(
              "In(bay: k, items[]: a) then In(bay: k, items[]: b) then Out(bay: k, items[]: c)",
              "must not be caused by In(bay: k, remark: \"\")"));

  record In(long bay, String remark, List<Long> items) {}

  record Out(long bay, String remark, List<Long> items) {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("cases", RULES.size()));
  }

  private static String rules(List<String> shape, int clauses) {
    String body =
        IntStream.rangeClosed(1, clauses)
            .mapToObj(seconds -> shape.get(1) + " within " + seconds + "s\n")
            .collect(Collectors.joining("", "when " + shape.get(0) + "\n", ""));
    return "show remark rule other { never Dock sends Ack(shipment: s) } rule large { %s }"
        .formatted(body.replaceAll("(In|Out)\\(", "Dock receives $0"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void workAndHeapAreBounded(int seed) throws RuleException {
    var random = new SplittableRandom(seed);
    var config = new EngineConfig(64 << 20);
    config.sliceCellBytesMax = CELL_BYTES;
    config.timeIsReal = true;
    Scene scene = new Scene(config, rules(RULES.get(seed % RULES.size()), random.nextInt(16, 33)));
    Entity dock = scene.east.start("Dock", 1);
    IntStream.range(0, 35).forEach(second -> scene.pass(ofSeconds(1)));
    int bays = random.nextInt(1, 20);
    int messages = random.nextInt(20, 60);
    for (long at = 0; at < messages; at++) {
      List<Long> items =
          LongStream.range(at * Elements.COUNT_MAX, (at + 1) * Elements.COUNT_MAX).boxed().toList();
      String remark = "x".repeat(random.nextInt(257));
      long bay = at % bays;
      dock.receives(
          scene.fromOutside(
              at < messages / 2 ? new In(bay, remark, items) : new Out(bay, remark, items)));
    }
    dock.wakes().sends(new Ack(1));

    for (int round = 0; round < 10; round++) {
      assertThat(Allocation.megabytesOf(() -> scene.pass(ofMillis(100))))
          .isLessThan(ALLOCATED_MEGABYTES_MAX);
      assertThat(scene.engine.stateBytes()).isLessThan(2 * CELL_BYTES);
    }
    var bytes = new IntSummaryStatistics();
    SceneSources.tell(scene, StoryQuery.ofActor("Dock/1", "1m"), bytes);

    assertThat(bytes.getMax()).isLessThan(1 << 20);
    assertThat(scene.reports()).singleElement().matches(it -> it.rule().equals("other"));
    assertThat(scene.gaps()).noneMatch(gap -> gap.rules().contains("other"));
  }
}

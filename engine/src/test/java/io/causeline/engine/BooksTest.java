package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.report.Incident;
import io.causeline.report.NodeState.Status;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.rules.RuleException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Under any two faults, a rule's counts, its coverage and its incidents tell the same story. */
class BooksTest {
  private static final String RULE =
      """
      rule r {
        when Dock sends Release(shipment: s)
        must not be followed by any sends Ack(shipment: s) within 20s
        must be preceded by any sends Ack(shipment: s) within %ds
      }
      """;
  private static final int CLAUSES = 2;

  enum Fault {
    NONE,
    NODE_RETURNS,
    BATCH_LOST,
    SKIP,
    EDIT_WHILE_BEHIND,
    RESTART
  }

  private final Scene scene = new Scene(RULE.formatted(1));
  private final Entity dock = scene.east.start("Dock", 1);
  private final Random random = new Random(1);
  private final List<Instant> triggers = new ArrayList<>();
  private int edits;

  BooksTest() throws RuleException {}

  static Stream<Arguments> pairs() {
    return Stream.of(Fault.values())
        .flatMap(first -> Stream.of(Fault.values()).map(second -> Arguments.of(first, second)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void theBooksBalance(Fault first, Fault second) throws RuleException {
    scene.east.associatesWith(scene.west);
    scene.pass(ofSeconds(6));
    for (Fault fault : List.of(first, second)) {
      play(8, scene::pass);
      strike(fault);
      play(8, scene::pass);
    }
    scene.pass(ofSeconds(30));

    RuleCounts counts = scene.counts("r");
    if (!counts.inexact()) {
      assertThat(counts.triggers()).isEqualTo((long) CLAUSES * triggers.size());
      assertThat(counts.open()).isZero();
    }
    LeftTriggers left = scene.leftTriggers();
    LeftTriggers.OfRule own = left.rules().get("r");
    if (own != null && own.after().isBefore(triggers.get(0))) {
      assertThat(counts.inexact()).as("coverage speaks of time that was not counted").isFalse();
      assertThat(own.bySecond().values().stream().mapToLong(it -> it).sum())
          .isEqualTo(counts.unchecked());
      assertIncidentsAddUp(left, counts.unchecked());
    }
  }

  private void assertIncidentsAddUp(LeftTriggers left, long unchecked) {
    List<Incident> all = Incident.of(scene.gaps());
    List<LeftTriggers.Count> each = all.stream().map(it -> left.in(it, all).orElseThrow()).toList();
    long sum = each.stream().mapToLong(LeftTriggers.Count::triggers).sum();
    if (each.stream().anyMatch(LeftTriggers.Count::isShared)) {
      assertThat(sum).isGreaterThanOrEqualTo(unchecked);
    } else {
      assertThat(sum).isEqualTo(unchecked);
    }
  }

  /** Each second has a release, and may have the ack of an earlier one or of the next. */
  private void play(int seconds, Consumer<Duration> pass) {
    for (int second = 0; second < seconds; second++) {
      dock.wakes().sends(new Release(triggers.size()));
      triggers.add(scene.now());
      pass.accept(ofMillis(500));
      dock.wakes().sends(new Ack(triggers.size() - random.nextInt(16)));
      pass.accept(ofMillis(500));
    }
  }

  private void strike(Fault fault) throws RuleException {
    switch (fault) {
      case NONE -> {}
      case NODE_RETURNS -> {
        scene.west.fallsSilent();
        play(10, scene::pass);
        scene.west.becomes(Status.LIVE);
      }
      case BATCH_LOST -> scene.west.declaresLoss("a hook failed");
      case SKIP -> {
        play(3, scene::fallBehind);
        scene.skip(ofSeconds(1));
      }
      case EDIT_WHILE_BEHIND -> {
        play(3, scene::fallBehind);
        scene.apply(RULE.formatted(++edits + 1));
        scene.east.takePlan();
        scene.west.takePlan();
      }
      case RESTART -> {
        scene.checkpoint(true);
        play(2, scene::pass);
        scene.restartMonitors();
      }
    }
  }

  @Test
  void coverageDoesNotSpeakOfTimeWhosePiecesTheLogsHaveDropped() {
    scene.pass(ofSeconds(6));
    play(3, scene::fallBehind);
    scene.engine.losePieces(Times.micros(triggers.get(1)));
    scene.pass(ofSeconds(40));

    assertThat(scene.leftTriggers().rules())
        .hasEntrySatisfying("r", it -> assertThat(it.after()).isAfter(triggers.get(1)));
  }
}

package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Timing;
import io.causeline.engine.state.ShownSuspects;
import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Suspects that are in no checkpoint are cleared by the next owner, which reads the ledger. */
class SuspectsAtTakeoverTest {
  private final Scene scene;

  SuspectsAtTakeoverTest() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.chainEventsPerSecond = 100_000_000;
    scene = new Scene(config, Freight.PAID);
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.west.becomes(Status.SILENT);
    scene.pass(ofSeconds(1));
  }

  @Test
  void moreThanAPartitionRemembersAreCleared() {
    suspectCorrectFlows(17_000);

    scene.west.becomes(Status.LIVE);
    scene.restartMonitors();
    noteStored();
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("paid").held()).isEqualTo(17_000);
    assertThat(scene.suspects().size()).isZero();
  }

  @Test
  void theyAreClearedThoughTheReplayHasPassedThemWhenTheyAreRead() {
    suspectCorrectFlows(100);

    scene.west.becomes(Status.LIVE);
    scene.restartMonitors();
    IntStream.range(0, Keys.PARTITIONS).forEach(scene.engine::awaitSuspects);
    scene.pass(ofSeconds(5));
    assertThat(scene.counts("paid").held()).isEqualTo(100);
    noteStored();
    scene.pass(ofMillis(100));

    assertThat(scene.suspects()).isEmpty();
  }

  @Test
  void checkpointsCarryWhatWasReadToTheOwnerAfterNext() {
    suspectCorrectFlows(100);

    scene.restartMonitors();
    noteStored();
    scene.checkpoint(true);
    scene.west.becomes(Status.LIVE);
    scene.restartMonitors();
    scene.pass(ofSeconds(5));

    assertThat(scene.suspects()).isEmpty();
  }

  @Test
  void theOwnerAfterNextAsksForThoseThatNoCheckpointHadRoomFor() {
    suspectCorrectFlows(17_000, SuspectsAtTakeoverTest::isOfFirstPartition);
    scene.pass(ofSeconds(40));
    scene.checkpoint(true);

    scene.restartMonitors();
    var recent = new SuspectedTriggers(List.of(), Times.micros(scene.now()) - 3 * Timing.PROMISE);
    var all = new SuspectedTriggers(scene.suspects().stream().map(Report::trigger).toList());
    List<Integer> asking = new ArrayList<>();
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      scene.engine.awaitSuspects(partition);
      if (scene.engine.noteSuspects(partition, recent).isPresent()) {
        asking.add(partition);
      }
    }
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(10));
    asking.forEach(partition -> assertThat(scene.engine.noteSuspects(partition, all)).isEmpty());
    scene.pass(ofSeconds(1));

    assertThat(scene.counts("paid").held()).isEqualTo(17_000);
    assertThat(scene.suspects().size()).isZero();
  }

  @Test
  void aTriggerWhoseSuspectIsForgottenIsClearedAllTheSame() {
    var shown = new ShownSuspects();
    IntStream.rangeClosed(1, 17_000).forEach(trigger -> shown.add(-trigger, trigger));

    assertThat(IntStream.rangeClosed(1, 17_000)).allMatch(it -> shown.remove(-it, it, it));
    assertThat(shown.remove(0, 0, 9_000)).as("a later one that had no suspect").isFalse();
  }

  private void suspectCorrectFlows(int flows) {
    suspectCorrectFlows(flows, key -> true);
  }

  private void suspectCorrectFlows(int flows, IntPredicate keys) {
    int count = 0;
    for (int flow : IntStream.iterate(1, it -> it + 1).filter(keys).limit(flows).toArray()) {
      var ack = scene.west.start("Payment", flow).wakes().sends(new Ack(flow));
      scene.east.start("Dock", flow).receives(ack).sends(new Release(flow));
      if (++count % 500 == 0) {
        scene.pass(ofMillis(100));
      }
    }
    scene.pass(ofSeconds(3));
    assertThat(scene.suspects().size()).isEqualTo(flows);
  }

  private static boolean isOfFirstPartition(int key) {
    return Keys.partition("paid", List.of((long) key)) == 0;
  }

  private void noteStored() {
    var stored = new SuspectedTriggers(scene.suspects().stream().map(Report::trigger).toList());
    IntStream.range(0, Keys.PARTITIONS).forEach(at -> scene.engine.noteSuspects(at, stored));
  }

  /** The find core-6-twice. */
  @Test
  void theyAreClearedThoughTheNextOwnerDiesBeforeItHasReadThem() {
    suspectCorrectFlows(100);
    scene.west.becomes(Status.LIVE);
    scene.restartMonitors();
    IntStream.range(0, Keys.PARTITIONS).forEach(scene.engine::awaitSuspects);
    scene.pass(ofSeconds(5));
    scene.checkpoint(true);
    scene.restartMonitors();
    noteStored();
    scene.pass(ofSeconds(5));

    assertThat(scene.suspects().size()).isZero();
  }
}

package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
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

  private void suspectCorrectFlows(int flows) {
    for (int flow = 1; flow <= flows; flow++) {
      var ack = scene.west.start("Payment", flow).wakes().sends(new Ack(flow));
      scene.east.start("Dock", flow).receives(ack).sends(new Release(flow));
      if (flow % 500 == 0) {
        scene.pass(ofMillis(100));
      }
    }
    scene.pass(ofSeconds(3));
    assertThat(scene.suspects().size()).isEqualTo(flows);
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

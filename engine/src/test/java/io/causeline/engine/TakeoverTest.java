package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that takes over may lack an open match that the one before it still had. */
class TakeoverTest {
  private static final int PARTITION = Keys.partition("confirmed", List.of(7L));

  private final Scene scene = new Scene(CONFIRMED);

  TakeoverTest() throws RuleException {}

  @Test
  void aCopyThatStoodByForLongStillOwnsUpToTheLastRecordsOfAGoneNode() {
    scene.pass(ofSeconds(1));
    standByForAll();
    scene.west.delayed = true;
    scene.west.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(1));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(90));
    standByForAll();
    scene.pass(ofSeconds(1));

    scene.engine.act(PARTITION);
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
  }

  private void standByForAll() {
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      scene.engine.standBy(partition, scene.engine.progress());
    }
  }

  /** Meanwhile a third copy, which has the match open, moves the ledger on. */
  @ParameterizedTest(name = "the trigger was shed: {0}")
  @ValueSource(booleans = {true, false})
  void aGapThatWasNeverStoredIsStatedByTheTakerOfTheSnapshot(boolean shed) {
    scene.pass(ofSeconds(1));
    scene.findingsAreLost = true;
    scene.engine.shed(PARTITION, shed);
    scene.east.start("Dock", 1).wakes().sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofMillis(200));
    if (!shed) {
      scene.west.start("Truck", 7).wakes();
      scene.west.losesItsBatch();
    }
    scene.pass(ofSeconds(2));
    scene.engine.adopt(PARTITION, scene.engine.export(PARTITION), 0);
    scene.findingsAreLost = false;

    scene.pass(ofSeconds(5));
    scene.engine.standBy(PARTITION, scene.engine.progress());
    scene.engine.act(PARTITION);
    scene.pass(ofSeconds(2));

    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
  }
}

package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.chain;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint holds an ack and an open match whose slices have long expired. */
class CheckpointTest {
  private static final int PARTITION = Keys.partition("paid", List.of(7L));

  private final Scene scene = new Scene(PAID + CONFIRMED);
  private final Entity dock = scene.east.start("Dock", 1);
  private final Instant released;

  CheckpointTest() throws RuleException {
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    dock.receives(ack).sends(new Release(7));
    released = scene.now();
    scene.pass(ofSeconds(1));
    scene.checkpoint(false);
    scene.pass(ofMinutes(10));
  }

  @ParameterizedTest(name = "whole: {0}")
  @ValueSource(booleans = {true, false})
  void newMonitorsCarryOnFromIt(boolean whole) {
    scene.checkpoint(whole);
    scene.restartMonitors();
    scene.pass(ofMinutes(49));
    dock.wakes().sends(new Release(7));
    scene.pass(ofMinutes(2));

    assertThat(scene.counts("paid").held()).isEqualTo(2);
    assertThat(scene.reports()).extracting(Report::rule).containsExactly("confirmed");
    assertThat(chain(scene.reports().get(0)))
        .containsSubsequence("gateway SEND String", "Payment/7 SEND Ack", "Dock/1 SEND Release");
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void rowsThatWereOnlyRestoredAreSavedAgainWithTheirTypes() {
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofSeconds(1));

    newMonitorsStillHaveTheAck();
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void itKeepsNothingOfPastEditsThatItsRowsDoNotUse() throws RuleException {
    int before = scene.engine.checkpoint(PARTITION, true).bytes().length;
    int edits = 50;
    for (int edit = 0; edit < edits; edit++) {
      scene.apply(PAID + CONFIRMED + PAID.replace("paid", "other").replace("48h", edit + 1 + "s"));
      scene.east.takePlan();
      scene.west.takePlan();
      scene.pass(ofSeconds(1));
      scene.west.start("Payment", 100 + edit).wakes().sends(new Ack(100 + edit));
      dock.wakes().sends(new Release(100 + edit));
    }
    scene.pass(ofSeconds(10));
    int least =
        IntStream.range(0, Keys.PARTITIONS)
            .map(partition -> scene.engine.checkpoint(partition, true).bytes().length)
            .min()
            .orElseThrow();

    assertThat(least).isLessThan(before + 20 * edits);
    newMonitorsStillHaveTheAck();
  }

  private void newMonitorsStillHaveTheAck() {
    long held = scene.counts("paid").held();
    scene.checkpoint(true);
    scene.restartMonitors();
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(10));
    assertThat(scene.counts("paid").held()).isEqualTo(held + 1);
  }

  @Test
  void oneOfAnEarlierFormatIsLostUnderAGap() throws IOException {
    assertLostUnderAGap(Files.readAllBytes(Path.of("src/test/resources/format-1.snapshot")));
  }

  @Test
  void oneOfALaterFormatIsLostUnderAGap() {
    byte[] checkpoint = scene.engine.checkpoint(PARTITION, true).bytes();
    checkpoint[0] = 99;
    assertLostUnderAGap(checkpoint);
  }

  @Test
  void oneThatIsCutShortIsLostUnderAGap() {
    byte[] checkpoint = scene.engine.checkpoint(PARTITION, true).bytes();
    assertLostUnderAGap(Arrays.copyOf(checkpoint, checkpoint.length - 40));
  }

  @Test
  void changesWithoutTheirWholeCheckpointAreLostUnderAGap() {
    assertLostUnderAGap(scene.engine.checkpoint(PARTITION, false).bytes());
  }

  @Test
  void anotherPartitionsIsLostUnderAGap() {
    assertLostUnderAGap(scene.engine.checkpoint((PARTITION + 1) % Keys.PARTITIONS, true).bytes());
  }

  private void assertLostUnderAGap(byte[]... checkpoints) {
    assertThat(scene.adopt(PARTITION, List.of(checkpoints))).isFalse();
    dock.wakes().sends(new Release(7));
    Instant releasedAgain = scene.now();
    scene.pass(ofMinutes(1));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
    assertThat(scene.isUnderGap("paid", 7, releasedAgain)).isTrue();
  }

  @Test
  void aChainThatLacksALinkIsLostUnderAGap() {
    byte[] whole = scene.engine.checkpoint(PARTITION, true).bytes();
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(1));
    scene.checkpoint(false);
    scene.pass(ofSeconds(1));

    assertLostUnderAGap(whole, scene.engine.checkpoint(PARTITION, false).bytes());
  }

  /** The taker would drop the new rule's events, and later find them missing. */
  @Test
  void oneFromRulesThatTheTakerHasYetToLearnIsRefused() throws RuleException {
    scene.apply(PAID + CONFIRMED + PAID.replace("paid", "paid-again"));
    scene.pass(ofSeconds(1));
    byte[] checkpoint = scene.engine.checkpoint(PARTITION, true).bytes();

    assertThat(new Scene(PAID + CONFIRMED).adopt(PARTITION, List.of(checkpoint))).isFalse();
  }
}

package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.chain;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A snapshot holds an ack and an open match that have both left the step log. */
class SnapshotTest {
  private static final int PARTITION = Keys.partition("paid", List.of(7L));

  private final Scene scene = new Scene(PAID + CONFIRMED);
  private final Entity dock = scene.east.start("Dock", 1);

  private final Instant released;

  SnapshotTest() throws RuleException {
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    dock.receives(ack).sends(new Release(7));
    released = scene.now();
    scene.pass(ofMinutes(10));
  }

  @Test
  void todaysSnapshotOpens() {
    assertCarriesOnFrom(scene.engine.export(PARTITION));
  }

  @Test
  void aSnapshotOfAnEarlierFormatIsLostUnderAGap() throws IOException {
    assertLostUnderAGap(Files.readAllBytes(Path.of("src/test/resources/format-1.snapshot")));
  }

  @Test
  void aSnapshotOfALaterFormatIsLostUnderAGap() {
    byte[] snapshot = scene.engine.export(PARTITION);
    snapshot[0] = 99;
    assertLostUnderAGap(snapshot);
  }

  private void assertLostUnderAGap(byte[] snapshot) {
    scene.engine.adopt(PARTITION, snapshot, Times.micros(scene.now()));
    scene.engine.act(PARTITION);
    dock.wakes().sends(new Release(7));
    Instant releasedAgain = scene.now();
    scene.pass(ofMinutes(1));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
    assertThat(scene.isUnderGap("paid", 7, releasedAgain)).isTrue();
  }

  private void assertCarriesOnFrom(byte[] snapshot) {
    scene.engine.release(PARTITION);
    assertThat(scene.engine.stateBytes()).isZero();
    scene.engine.adopt(PARTITION, snapshot, Times.micros(scene.now()));
    scene.engine.act(PARTITION);
    scene.pass(ofMinutes(49));
    dock.wakes().sends(new Release(7));
    scene.pass(ofMinutes(2));

    assertThat(scene.counts("paid").held()).isEqualTo(2);
    assertThat(scene.reports()).extracting(Report::rule).containsExactly("confirmed");
    assertThat(chain(scene.reports().get(0)))
        .containsSubsequence("gateway SEND String", "Payment/7 SEND Ack", "Dock/1 SEND Release");
    assertThat(scene.gaps()).isEmpty();
  }
}

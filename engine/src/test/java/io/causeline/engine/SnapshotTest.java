package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static io.causeline.engine.Freight.chain;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.WireException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A snapshot holds an ack and an open match that have both left the step log. */
class SnapshotTest {
  private static final int PARTITION = Keys.partition("paid", List.of(7L));

  private final Scene scene = new Scene(PAID + CONFIRMED);
  private final Entity dock = scene.east.start("Dock", 1);

  SnapshotTest() throws RuleException {
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    dock.receives(ack).sends(new Release(7));
    scene.pass(ofMinutes(10));
  }

  /** For a new format, keep the file that this test writes beside those of earlier formats. */
  @Test
  void todaysSnapshotOpens() throws IOException {
    byte[] snapshot = scene.engine.export(PARTITION);
    Files.write(Path.of("target/today.snapshot"), snapshot);
    assertCarriesOnFrom(snapshot);
  }

  @Test
  void aStoredSnapshotOfFormat1Opens() throws IOException {
    assertCarriesOnFrom(Files.readAllBytes(Path.of("src/test/resources/format-1.snapshot")));
  }

  @Test
  void aSnapshotOfAnUnknownFormatIsRefused() {
    byte[] snapshot = scene.engine.export(PARTITION);
    snapshot[0] = 99;

    assertThatThrownBy(() -> scene.engine.adopt(PARTITION, snapshot, 0))
        .isInstanceOf(WireException.class)
        .hasMessageContaining("format");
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

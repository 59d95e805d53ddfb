package io.causeline.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Announcement;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.LossCause;
import org.junit.jupiter.api.Test;

class ManyDeploysTest {
  private final Coverage coverage = new Coverage();

  @Test
  void replacedNodesAreForgottenEvenOnceOldKillsAreNoLongerToldApart() {
    for (int node = 1; node <= 1_100; node++) {
      long at = node * 60_000_000L;
      coverage.add(
          Announcement.of(Announcement.Kind.LOST_OWED, node, at, at + 1, LossCause.KILLED));
    }
    int before = bytes();
    for (int node = 2_000; node < 3_000; node++) {
      coverage.add(Announcement.of(Announcement.Kind.TIES_SAID, node, 1, 1));
    }
    coverage.dropTies(node -> true);

    assertThat(bytes()).isEqualTo(before);
  }

  private int bytes() {
    ByteWriter out = new ByteWriter();
    coverage.write(out);
    return out.size();
  }
}

package io.causeline.monitor.runaway;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.WorkGuard;
import io.causeline.monitor.peer.FiveMonitors;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.wire.Slices;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LookoutTest implements WarningStore {
  private byte[] stored = new byte[0];
  private final Surroundings around = new FiveMonitors().surroundings();
  private final Lookout lookout = new Lookout(around, new Runaways(around, this));

  @Test
  void itLooksMoreOftenAsTheHeapFills() {
    lookout.hand().begin(WorkGuard.Kind.SLICE, 1, 1);

    assertThat(microsToNextLook(6_000)).isEqualTo(100_000);
    assertThat(microsToNextLook(1_024)).isEqualTo(40_000);
    assertThat(microsToNextLook(100)).isEqualTo(10_000);
  }

  @Test
  void twoKillsDuringASmallStoryDoNotRefuseIt() {
    assertThat(monitorsToRiskAfterTwoKillsInAStoryOf(200)).isEqualTo(2);
  }

  /** A story reserves no heap, so nothing tells a large one from one that has run away. */
  @Test
  @ExpectedToFail(value = "two-kills-refuse-a-story", withExceptions = AssertionError.class)
  void norDuringALargeOne() {
    assertThat(monitorsToRiskAfterTwoKillsInAStoryOf(450)).isPositive();
  }

  private long monitorsToRiskAfterTwoKillsInAStoryOf(long megabytes) {
    var reserved = Gauges.ofThisProcess(new HeapPool(1L << 30)).reservedBytes();
    for (int process = 0; process < 2; process++) {
      var killed = new Lookout(around, new Runaways(around, this));
      killed.hand().begin(WorkGuard.Kind.TELLING, 7, Slices.of(around.clock().now()));
      for (long taken : new long[] {0, megabytes << 20}) {
        killed.look(
            new Gauges(1L << 30, () -> (1L << 30) - taken, reserved, any -> taken, any -> 0));
      }
    }
    return new Runaways(around, this).monitorsToRisk(7);
  }

  private long microsToNextLook(long freeMegabytes) {
    return lookout.look(
        new Gauges(8L << 30, () -> freeMegabytes << 20, kind -> 0, thread -> 0, thread -> 0));
  }

  @Override
  public byte[] load() {
    return stored;
  }

  @Override
  public void save(byte[] warnings) {
    stored = warnings;
  }
}

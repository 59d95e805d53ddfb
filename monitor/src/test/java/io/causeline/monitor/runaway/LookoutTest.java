package io.causeline.monitor.runaway;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.WorkGuard;
import io.causeline.monitor.peer.FiveMonitors;
import io.causeline.monitor.peer.Surroundings;
import org.junit.jupiter.api.Test;

class LookoutTest implements WarningStore {
  private final Surroundings around = new FiveMonitors().surroundings();
  private final Lookout lookout = new Lookout(around, new Runaways(around, this));

  @Test
  void itLooksMoreOftenAsTheHeapFills() {
    lookout.hand().begin(WorkGuard.Kind.SLICE, 1, 1);

    assertThat(microsToNextLook(6_000)).isEqualTo(100_000);
    assertThat(microsToNextLook(1_024)).isEqualTo(40_000);
    assertThat(microsToNextLook(100)).isEqualTo(10_000);
  }

  private long microsToNextLook(long freeMegabytes) {
    return lookout.look(
        new Gauges(8L << 30, () -> freeMegabytes << 20, kind -> 0, thread -> 0, thread -> 0));
  }

  @Override
  public byte[] load() {
    return new byte[0];
  }

  @Override
  public void save(byte[] warnings) {}
}

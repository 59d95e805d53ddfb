package io.causeline.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.protocol.Letters;
import org.junit.jupiter.api.Test;

class LateStepTest {
  private static final long SECOND = 1_000_000;

  private final LateStep step = new LateStep(new EngineConfig(160 << 20), new Letters());

  @Test
  void aPassStaysAsNearToTheSlowestAsCellsAreKept() {
    step.told("slow", 100, 0);
    step.told("done", Long.MAX_VALUE, 0);

    step.takes(1 << 20);
    assertThat(step.mayTake(110, SECOND)).isTrue();
    assertThat(step.mayTake(111, SECOND)).isFalse();
    step.takes(1 << 10);
    assertThat(step.mayTake(10_000, SECOND)).isTrue();
  }

  @Test
  void itDoesNotWaitForOneThatStandsStill() {
    step.told("stuck", 100, 0);
    step.takes(1 << 20);

    assertThat(step.mayTake(200, 6 * SECOND)).isTrue();
  }
}

package io.causeline.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Timing;
import io.causeline.wire.Slices;
import org.junit.jupiter.api.Test;

/** An overloaded monitor asks only for the slices that it will reach. */
class SkipsTest {
  private static final long START = 1_000_000_000;
  private static final long SECOND = 1_000_000;

  private final Skips skips = new Skips();

  @Test
  void beforeAnySkipAndLongAfterOneThereIsNoLimit() {
    assertThat(skips.slicesWithinReach(START, START - 7 * SECOND)).isEqualTo(Integer.MAX_VALUE);
    skips.skipped(Slices.of(START - 2 * Timing.PROMISE));
    assertThat(skips.slicesWithinReach(START, START - 7 * SECOND)).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void atATenthOfThePaceItAsksForFewAndAtLastForOne() {
    skips.skipped(Slices.of(START));
    for (int second = 1; second <= 4; second++) {
      skips.took(1, START + second * SECOND);
    }
    long present = START + 4 * SECOND;

    assertThat(skips.slicesWithinReach(present, present - 4 * SECOND)).isBetween(4, 8);
    assertThat(skips.slicesWithinReach(present, present - Timing.OVERLOADED)).isOne();
  }

  @Test
  void oneThatKeepsThePaceAgainHasNoLimit() {
    skips.skipped(Slices.of(START));
    for (int slice = 1; slice <= 40; slice++) {
      skips.took(1, START + slice * Slices.MICROS);
    }

    assertThat(skips.slicesWithinReach(START + 4 * SECOND, START - 3 * SECOND))
        .isEqualTo(Integer.MAX_VALUE);
  }
}

package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShortPathTest {
  @Test
  void changesNoFinding() {
    var paths = new BothPaths();
    Campaign campaign =
        Campaign.run(
            LongStream.range(0, 50)
                .flatMap(at -> LongStream.of(at, Twist.FIRST_SLOW + at, Twist.FIRST_CROSSING + at)),
            paths::run);

    assertThat(campaign.failures).as("see 'lab/conformance/run compare 1 SEED'").isEmpty();
    assertThat(paths.taken).hasValueGreaterThan(campaign.triggers / 10);
    assertThat(paths.takenThoughOff).hasValue(0);
  }
}

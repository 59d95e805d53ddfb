package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KilledContainersTest {
  @Test
  void theEngineAgreesWithTheVerifier() {
    Campaign campaign =
        Campaign.run(
            LongStream.of(0, Twist.FIRST_GONE, Twist.FIRST_CROSSING)
                .flatMap(first -> LongStream.range(0, 40).map(at -> first + 6_000_000_000L + at)));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }
}

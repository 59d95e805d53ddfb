package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Responses are left out, proofs changed, positions zeroed and requests repeated. */
class SpoiltCrossingsTest {
  @Test
  void aVerdictMayBecomeUncheckedButNeverItsOpposite() {
    Campaign campaign =
        Campaign.run(
            LongStream.iterate(Crossings.FIRST_SPOILT, seed -> seed + 1)
                .filter(seed -> Case.twistsOf(seed).contains(Twist.EXITS))
                .limit(150));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }
}

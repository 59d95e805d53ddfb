package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LostMachineTest {
  /** Each of these seeds once had a violation with neither a report nor a suspect. */
  @Test
  void aViolationWhoseOwnEventsWereSeenIsAReportOrASuspect() {
    Campaign campaign =
        Campaign.run(
            LongStream.of(513, 724, 1_239, 1_434, 1_663, 1_673, 2_190, 7_885, 16_995, 17_181)
                .map(at -> Twist.FIRST_UNTIDY + at));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.underGap).isGreaterThan(campaign.cases);
  }
}

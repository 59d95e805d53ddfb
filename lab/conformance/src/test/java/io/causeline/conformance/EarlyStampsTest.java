package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node that was frozen with its clocks stamps its messages too early. */
class EarlyStampsTest {
  @Test
  void noVerdictRestsOnItsStamps() {
    // Few cases have an order that passes only through that node. The last three do.
    LongStream cases = LongStream.concat(LongStream.range(0, 40), LongStream.of(502, 704, 718));
    Campaign campaign = Campaign.run(cases.map(at -> Twist.FIRST_EARLY + at));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }
}

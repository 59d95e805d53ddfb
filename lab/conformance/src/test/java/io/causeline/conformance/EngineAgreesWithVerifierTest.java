package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineAgreesWithVerifierTest {
  @Test
  void onRandomRulesRunsAndFaults() {
    Campaign campaign = Campaign.run(0, 3_000);
    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
    assertThat(campaign.underGap).isPositive();
  }
}

package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineAgreesWithVerifierTest {
  @Test
  void onRandomRulesRunsAndFaults() {
    Campaign campaign = Campaign.run(0, 3_000);
    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
    assertThat(campaign.underGap).isPositive();
  }

  /** A change to how cases are drawn gives these seeds other meanings. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        972800, 943654, 168968, 166657, 549839, 972773, 510918, 660260, 96025, 252845, 576591,
        208999, 343244, 375414, 126442, 17351, 151464, 551032, 49921, 256688, 267438, 342912,
        537049, 641033, 736098, 69814, 147382, 526438, 561320, 1095218, 1133328, 1146694, 1232758,
        2175610, 2913113, 521382, 2892580, 2273769, 1645746, 75843, 2426127, 5353515, 5435939,
        5036821, 5590799, 5607035, 6422464, 6999324, 7155531, 7398046, 7989464, 12656417, 8216122,
        8867873, 8268195, 8889327, 20491698, 20541294, 20639804, 700933934, 700963866, 740776107,
        740621995, 7311, 23740, 9201, 830003962, 840066359
      })
  void onRareCasesThatOnceFailed(long seed) {
    assertThat(Case.of(seed, Set.of()).run().faults()).isEmpty();
  }

  /** In these the verifier once took an event for its twin. */
  @ParameterizedTest
  @ValueSource(longs = {1000026156, 1000029267, 1000043714, 1000051680, 1000108699})
  void onRareCasesWithWaits(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }
}

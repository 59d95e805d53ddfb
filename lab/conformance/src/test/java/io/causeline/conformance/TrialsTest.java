package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrialsTest {
  @Test
  void aTrialDecidesNothingThatTheMonitorsDidNot() {
    var trials = new Trials();
    LongStream withLoss =
        LongStream.iterate(0, seed -> seed + 1)
            .filter(seed -> Case.twistsOf(seed).contains(Twist.LOST_RECORDS))
            .limit(40);
    LongStream others =
        LongStream.range(0, 20).flatMap(at -> LongStream.of(at, Twist.FIRST_CROSSING + at));
    Campaign campaign = Campaign.run(LongStream.concat(withLoss, others), trials::run);

    assertThat(campaign.failures).as("see 'lab/conformance/run trials 1 SEED'").isEmpty();
    assertThat(trials.decided).hasValueGreaterThan(campaign.triggers / 4);
  }
}

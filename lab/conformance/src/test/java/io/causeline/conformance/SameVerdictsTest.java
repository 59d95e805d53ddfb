package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SameVerdictsTest {
  /** A violation waits for its chain, and a later look proves less. */
  private static final long RARE = 166_000_000_282L;

  @Test
  void rulesThatSayTheSameGetTheSameVerdicts() {
    var twins = new SameVerdicts();
    LongStream seeds =
        LongStream.range(0, 50)
            .flatMap(
                at ->
                    LongStream.of(
                        Twist.FIRST_CROSSING + at, 166_000_000_000L + at, 160_000_000_000L + at));
    Campaign campaign = Campaign.run(LongStream.concat(seeds, LongStream.of(RARE)), twins::run);

    assertThat(campaign.failures).as("see 'lab/conformance/run same 1 SEED'").isEmpty();
    assertThat(twins.violated).hasValueGreaterThan(50);
    assertThat(twins.unchecked).hasValueGreaterThan(20);
  }

  @Test
  @ExpectedToFail(value = "forms-doubt-unequally", withExceptions = AssertionError.class)
  void soTheyDoBesideALossAndAnUnmonitoredJournal() {
    assertThat(new SameVerdicts().run(Case.of(11_161_000_000_008L)).faults()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "forms-doubt-unequally", withExceptions = AssertionError.class)
  void soTheyDoBesideASilenceAndAStuckHandler() {
    assertThat(new SameVerdicts().run(Case.of(166_700_000_154L)).faults()).isEmpty();
  }
}

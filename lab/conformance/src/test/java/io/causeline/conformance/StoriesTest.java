package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Story.Outcome;
import java.util.EnumSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoriesTest {
  @Test
  void equalWaitsOfOneStrandAndPersistsUnderAnOlderPlanAreFoundInTheLog() {
    LongStream seeds = LongStream.of(70_000_000_488L, 100_000_001_183L, 100_000_001_382L);

    assertThat(Campaign.run(seeds, new Stories()::run).failures).isEmpty();
  }

  @Test
  void anEventOfARaceIsNotSaidToHoldThoughTheReportHasAnotherKey() {
    assertThat(Campaign.run(LongStream.of(7_000_000_300_061L), new Stories()::run).failures)
        .isEmpty();
  }

  @Test
  void aKeyIsFoundInsideACollection() {
    var stories = new Stories();
    LongStream seeds = LongStream.range(Twist.FIRST_COLLECTION, Twist.FIRST_COLLECTION + 20);

    assertThat(Campaign.run(seeds, stories::run).failures).isEmpty();
    assertThat(stories.elementsFound).hasValueGreaterThan(20);
  }

  @Test
  void everyLinkIsRealAndNoVerdictIsTakenBack() {
    var stories = new Stories();
    Campaign campaign =
        Campaign.run(
            LongStream.range(0, 12)
                .flatMap(at -> LongStream.of(at, Twist.FIRST_SLOW + at, Twist.FIRST_CROSSING + at)),
            stories::run);

    assertThat(campaign.failures).as("see 'lab/conformance/run stories 1 SEED'").isEmpty();
    assertThat(stories.links).hasValueGreaterThan(10_000);
    assertThat(stories.outcomes).containsAll(EnumSet.complementOf(EnumSet.of(Outcome.UNKNOWN)));
  }
}

package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FloodTest {
  private static final Instant TIME = Instant.parse("2027-01-04T10:00:01Z");

  private final Flood flood = new Flood();

  @Test
  void aNoisyRuleUsesUpOnlyItsOwnAllowanceAndGetsItBack() {
    assertThat(IntStream.range(0, 100).filter(at -> flood.admits(noisy(at), 0))).hasSize(50);
    assertThat(flood.admits(noisy(0), 0)).as("a stored report that has grown").isTrue();
    assertThat(flood.admits(report("quiet", TIME), 0)).isTrue();
    assertThat(flood.admitsSuspect(noisy(100), 0)).isTrue();
    assertThat(IntStream.range(100, 200).filter(at -> flood.admits(noisy(at), 1_000_000)))
        .hasSize(2);
  }

  @Test
  void reportsThatAreLeftOutShareAGapThatCoversTheirTriggers() {
    Gap first = Flood.instead(report("noisy", TIME));
    Gap second = Flood.instead(report("noisy", TIME.plusSeconds(3)));

    assertThat(second.id()).isEqualTo(first.id());
    Gap merged = first.mergedWith(second);
    assertThat(merged.rules()).containsExactly("noisy");
    assertThat(merged.from()).isBetween(TIME.minusSeconds(1), TIME);
    assertThat(merged.to()).isBetween(TIME.plusSeconds(3), TIME.plusSeconds(4));
  }

  private static Report noisy(int number) {
    return report("noisy", TIME.plusMillis(number));
  }

  private static Report report(String rule, Instant triggered) {
    return Samples.report(rule, triggered, 1_000);
  }
}

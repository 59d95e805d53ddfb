package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void partsAddUpToWhatOneTallyWouldSay() {
    var whole = new Tally();
    var sum = new Tally();
    for (int number = 0; number < 4; number++) {
      var part = new Tally();
      count(part, number);
      sum.add(part);
      count(whole, number);
    }

    Outcome outcome = sum.outcome(1, 1, true);
    assertThat(outcome).isEqualTo(whole.outcome(1, 1, true));
    assertThat(outcome.lateSpans()).hasSize(8);
    assertThat(outcome.details()).hasSize(5 + 4);
  }

  private static void count(Tally tally, int number) {
    tally.triggers += 6;
    tally.unchecked += 5;
    tally.violations += 4;
    tally.reported += 3;
    tally.underGap += 2;
    tally.doubtful++;
    tally.delays.add(1_000L * number);
    tally.fail(Failure.MISSED, () -> "in part " + number);
    tally.failLate(number, number + 10L, () -> "first in part " + number);
    tally.failLate(number, number + 20L, () -> "second in part " + number);
  }
}

package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random runs, rules and faults, in which a {@code then} has a window. */
class TimedSequencesAgreeWithVerifierTest {
  static LongStream seeds() {
    return LongStream.range(Twist.FIRST_TIMED, Twist.FIRST_TIMED + 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onARandomCase(long seed) {
    Case drawn = Case.of(seed);

    assertThat(drawn.twists()).contains(Twist.TIMED_SEQUENCES);
    assertThat(drawn.run().faults()).as("%s", drawn.rules()).isEmpty();
  }
}

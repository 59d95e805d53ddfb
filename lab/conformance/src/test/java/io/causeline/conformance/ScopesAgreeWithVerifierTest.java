package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random runs, rules and faults, in which the rules apply to only some nodes' services. */
class ScopesAgreeWithVerifierTest {
  static LongStream seeds() {
    // In the last two, another service's namesake takes steps within a window.
    return LongStream.concat(LongStream.range(0, 40), LongStream.of(276, 419))
        .map(seed -> Twist.FIRST_SCOPE + seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onARandomCase(long seed) {
    Case drawn = Case.of(seed);

    assertThat(drawn.twists()).contains(Twist.SCOPES);
    assertThat(drawn.run().faults()).as("%s", drawn.rules()).isEmpty();
  }
}

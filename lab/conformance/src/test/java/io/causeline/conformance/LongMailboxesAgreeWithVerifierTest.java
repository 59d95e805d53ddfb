package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random runs, rules and faults, in which entities work through old messages and rules count steps.
 */
class LongMailboxesAgreeWithVerifierTest {
  static LongStream seeds() {
    return LongStream.concat(
        LongStream.range(Twist.FIRST_MAILBOX, Twist.FIRST_MAILBOX + 20),
        LongStream.range(Twist.FIRST_FEEDER, Twist.FIRST_FEEDER + 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onARandomCase(long seed) {
    Case drawn = Case.of(seed);

    assertThat(drawn.twists()).contains(Twist.LONG_MAILBOXES);
    assertThat(drawn.run().faults()).as("%s", drawn.rules()).isEmpty();
  }
}

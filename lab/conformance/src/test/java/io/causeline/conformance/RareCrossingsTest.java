package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change to how cases are drawn gives these seeds other meanings. */
class RareCrossingsTest {
  @ParameterizedTest
  @ValueSource(longs = {100000000280L, 100005003723L})
  void aThroughIsDecidedAlthoughOtherThreadsJoinItsEvents(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {130009000700L, 100000002698L})
  void anOldMatchOrASlowConfirmationLeavesNoGap(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {130020054889L, 130020072791L, 130020076147L, 130030035526L, 130030091930L})
  void aChainLacksNothing(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }
}

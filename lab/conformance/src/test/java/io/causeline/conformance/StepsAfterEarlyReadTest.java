package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A change to how cases are drawn gives this seed another meaning. */
class StepsAfterEarlyReadTest {
  @Test
  void aStepCountsAlthoughItBeganBeforeThePersistWasConfirmed() {
    assertThat(Case.of(140030047841L).run().faults()).isEmpty();
  }
}

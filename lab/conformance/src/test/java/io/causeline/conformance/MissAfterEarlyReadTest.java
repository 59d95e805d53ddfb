package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A change to how cases are drawn gives this seed another meaning. */
class MissAfterEarlyReadTest {
  @Test
  void aStepCountsThoughItBeganBeforeTheTriggerWasConfirmed() {
    assertThat(Case.of(140030022207L).run().faults()).isEmpty();
  }
}

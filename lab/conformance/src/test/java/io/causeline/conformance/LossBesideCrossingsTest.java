package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare random cases. See journal/decisions/crossings-in-the-engine.md. */
class LossBesideCrossingsTest {
  @ParameterizedTest
  @ValueSource(longs = {130020016612L, 130020019105L, 130020077412L, 100000001181L})
  void theEngineAgreesWithTheVerifier(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }
}

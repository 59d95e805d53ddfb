package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two rows of this case once had one hash, and so one agenda. See journal/decisions/agendas.md. */
class ShapesOfRowsTest {
  @ParameterizedTest
  @ValueSource(longs = 140020003543L)
  void theEngineAgreesWithTheVerifier(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }
}

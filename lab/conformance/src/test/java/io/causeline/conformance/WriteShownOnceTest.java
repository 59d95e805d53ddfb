package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verifier accepts a write beside its {@code persists}, which only a loss should cause. */
class WriteShownOnceTest {
  @ParameterizedTest
  @ValueSource(longs = {100000002966L, 100000004981L})
  void aConfirmedWriteIsShownOnlyAsItsPersists(long seed) {
    assertThat(Case.of(seed).run().claims().reports())
        .flatMap(report -> report.events())
        .filteredOn(event -> "(journal event)".equals(event.message()))
        .isNotEmpty()
        .allMatch(event -> event.kind() == Event.Kind.RECEIVE);
  }
}

package io.causeline.agent.trace.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LibraryTest {
  @Test
  void confluentsNumbersAreKnownForTheReleasesThatApachesAre() {
    assertThat(List.of("2.7.0", "6.1.0-ccs", "7.8.0-ccs", "7.6.1-0-ce", "8.4.0-ce", "4.4.0"))
        .allMatch(Library.KAFKA::knows);
    assertThat(List.of("2.6.0", "6.0.0-ccs", "7.8.0", "8.5.0-ccs", "4.5.0"))
        .noneMatch(Library.KAFKA::knows);
  }
}

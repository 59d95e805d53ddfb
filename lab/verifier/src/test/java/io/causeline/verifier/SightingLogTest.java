package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Gap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SightingLogTest {
  @Test
  void aNoticeCountsOnlyForWhatItsOwnGapHas(@TempDir Path dir) throws IOException {
    Gap stored = gap("one", "lost").withKeys(List.of(Map.of("s", "S-1")));
    try (var log = new SightingLog(dir)) {
      log.sawNotice(gap("one", "lost"));
      log.sawNotice(gap("one", "several gaps"));
      log.sawNotice(gap("one", "lost").withRules(List.of("r", "another")));
      log.sawNotice(gap("one", "lost").startingAt(Instant.EPOCH.minusSeconds(1)));
      log.sawNotice(gap("never-comes", "lost"));
      log.saw(stored);
    }

    assertThat(Sighting.readAll(dir, new Compactor()))
        .map(Sighting::gap)
        .filteredOn(Objects::nonNull)
        .containsExactly(stored, stored);
  }

  @Test
  void norDoesOneOfMoreNodesOrKeyRanges(@TempDir Path dir) throws IOException {
    Gap stored = gapOf(List.of("east"), List.of(1));
    try (var log = new SightingLog(dir)) {
      log.sawNotice(gapOf(List.of("east", "west"), List.of(1)));
      log.sawNotice(gapOf(List.of("east"), List.of(1, 2)));
      log.saw(stored);
    }

    assertThat(Sighting.readAll(dir, new Compactor()))
        .map(Sighting::gap)
        .filteredOn(Objects::nonNull)
        .containsExactly(stored);
  }

  private static Gap gapOf(List<String> nodes, List<Integer> ranges) {
    return new Gap(
        "one", List.of("r"), Instant.EPOCH, null, "lost", nodes, null, ranges, List.of());
  }

  private static Gap gap(String id, String reason) {
    return new Gap(id, List.of("r"), Instant.EPOCH, null, reason, null, null, null, List.of());
  }
}

package io.causeline.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Monitors state one gap in any order, and more than once. */
class GapTest {
  private final Random random = new Random(1);

  private <T> List<T> someOf(List<T> all) {
    return all.stream().filter(unused -> random.nextBoolean()).toList();
  }

  private <T> @Nullable List<T> someOrAll(List<T> all) {
    return random.nextInt(6) == 0 ? null : someOf(all);
  }

  private Gap statement() {
    return new Gap(
        "id",
        someOf(List.of("a", "b")),
        Instant.ofEpochSecond(random.nextInt(5)),
        random.nextInt(4) == 0 ? null : Instant.ofEpochSecond(5 + random.nextInt(5)),
        "reason",
        someOrAll(List.of("east", "west")),
        someOrAll(List.of(Map.of("s", 1), Map.of("s", 2))),
        someOrAll(List.of(1, 2)),
        List.of());
  }

  private static void assertAlike(Gap one, Gap other) {
    assertThat(one).usingRecursiveComparison().ignoringCollectionOrder().isEqualTo(other);
  }

  private static <T> boolean includes(@Nullable List<T> wider, @Nullable List<T> narrower) {
    return wider == null || (narrower != null && wider.containsAll(narrower));
  }

  @Test
  void neitherOrderNorRepetitionChangesTheResult() {
    for (int attempt = 0; attempt < 200; attempt++) {
      Gap a = statement();
      Gap b = statement();
      Gap c = statement();

      assertThat(a.mergedWith(b).mergedWith(a)).isEqualTo(a.mergedWith(b));
      assertAlike(a.mergedWith(b), b.mergedWith(a));
      assertAlike(a.mergedWith(b).mergedWith(c), a.mergedWith(b.mergedWith(c)));
    }
  }

  @Test
  void itOnlyWidensButAnOpenOneClosesForGood() {
    for (int attempt = 0; attempt < 200; attempt++) {
      List<Gap> both = List.of(statement(), statement());
      Gap merged = both.get(0).mergedWith(both.get(1));

      assertThat(both)
          .allMatch(
              gap -> includes(merged.rules(), gap.rules()) && includes(merged.nodes(), gap.nodes()))
          .allMatch(
              gap ->
                  includes(merged.keys(), gap.keys())
                      && includes(merged.keyRanges(), gap.keyRanges()))
          .noneMatch(gap -> gap.from().isBefore(merged.from()));
      assertThat(merged.to())
          .isEqualTo(
              both.stream()
                  .map(Gap::to)
                  .filter(Objects::nonNull)
                  .max(Comparator.naturalOrder())
                  .orElse(null));
    }
  }

  @Test
  void itKeepsItsFirstReasonAndTheFirstCopyOfEachSuspect() {
    Report first = ReportTest.report("a", true, "1");
    Report other = ReportTest.report("b", true, "2");
    Gap later =
        new Gap(
            "id",
            List.of(),
            Instant.EPOCH,
            null,
            "",
            null,
            null,
            null,
            List.of(ReportTest.report("a", false, "1"), other));

    Gap merged = statement().withSuspects(List.of(first)).mergedWith(later);

    assertThat(merged.reason()).isEqualTo("reason");
    assertThat(merged.suspects()).containsExactly(first, other);
  }
}

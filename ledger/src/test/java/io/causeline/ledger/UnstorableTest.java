package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No value stops the ledger, and nothing is passed over without a gap. */
@Timeout(60)
class UnstorableTest {
  @TempDir Path dir;

  @Test
  void everyNumberComesBackExactly() throws Exception {
    Map<String, Object> values =
        Map.of(
            "long",
            Long.MIN_VALUE,
            "small",
            7L,
            "wide",
            new BigDecimal("9223372036854775808"),
            "wider",
            BigDecimal.valueOf(2).pow(1300).negate(),
            "power",
            new BigDecimal("1E+300"),
            "fraction",
            new BigDecimal("0.1"),
            "halfACharacter",
            "\ud83d");
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Gap gap = Samples.gap("g", null).withKeys(List.of(values));
      cluster.get(0).submit(Samples.findings(List.of(bound(1, values)), List.of(gap))).get();
      StoredFindings archive = cluster.get(0).archive();
      assertThat(archive.report(Samples.id(1)).orElseThrow().bindings()).isEqualTo(values);
      assertThat(archive.gap("g")).contains(gap);
      assertThat(
              archive
                  .search(
                      new ReportSearch(null, "9223372036854775808", null, null, null, null),
                      null,
                      9)
                  .reports())
          .hasSize(1);
    }
  }

  @Test
  void whatCannotBeWrittenOrReadBackBecomesAGapAndTheRestIsStored() throws Exception {
    List<Object> hostile =
        List.of(new Object(), BigDecimal.valueOf(3).pow(5_000), "x".repeat(4 << 20));
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      for (int i = 0; i < hostile.size(); i++) {
        Map<String, Object> values = Map.of("s", hostile.get(i));
        Report bad = bound(100_000 * (i + 1), values);
        Gap keyed = Samples.gap("g" + i, null, bad).withKeys(List.of(values));
        long through = TestCluster.now();
        ledger
            .submit(
                new Findings(
                    List.of(bad, Samples.report(i)),
                    List.of(keyed),
                    List.of(),
                    Map.of(0, through),
                    Map.of()))
            .get();
        assertThat(ledger.view().checkedThrough().get(0)).isEqualTo(through);
        assertThat(ledger.archive().gap("g" + i)).contains(Samples.gap("g" + i, null));
        assertThat(ledger.archive().gapsAfter(0, 100))
            .map(StoredFindings.Change::value)
            .filteredOn(gap -> gap.reason().contains("could not store a report"))
            .hasSize(i + 1)
            .anyMatch(gap -> Samples.covers(gap, bad));
      }
      cluster.assertAllServe(hostile.size());
    }
  }

  /** Report {@code number} with other bindings. */
  private static Report bound(int number, Map<String, Object> bindings) {
    Report it = Samples.report(number);
    return new Report(
        it.id(),
        it.rule(),
        it.clause(),
        it.clauseText(),
        it.summary(),
        bindings,
        it.trigger(),
        it.matches(),
        it.missing(),
        true,
        null,
        it.settledAt(),
        null,
        it.events(),
        it.links());
  }
}

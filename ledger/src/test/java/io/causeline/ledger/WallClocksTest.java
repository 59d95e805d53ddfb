package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Findings;
import io.causeline.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WallClocksTest {
  @Test
  void reportsAndGapsBearTheDistanceThatWasKnownWhenTheyWereStored(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      var gap =
          new Findings(List.of(), List.of(Samples.gap("g", null)), List.of(), Map.of(), Map.of());
      ledger.submit(Samples.reports(0, 1)).get();
      ledger.noteWallClocks(-2_000).get();
      ledger.submit(Samples.reports(0, 2)).get();
      ledger.submit(gap).get();
      long end = ledger.view().sequence();
      ledger.noteWallClocks(0).get();
      ledger.submit(gap).get();

      assertThat(TestCluster.allReports(ledger))
          .map(StoredFindings.Change::value)
          .extracting(Report::wallClocksAheadMs)
          .containsExactly(0L, -2_000L);
      assertThat(ledger.archive().gap("g").orElseThrow().wallClocksAheadMs()).isEqualTo(-2_000);
      assertThat(ledger.view().sequence()).as("a repeat changes nothing").isEqualTo(end);
    }
  }
}

package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import io.causeline.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class SearchTest {
  private static final List<String> ITEMS = List.of("a", "b", "c");

  @TempDir Path dir;

  private static Report raceFor(String item) {
    Report any = Samples.report(0);
    return new Report(
        any.id(),
        any.rule(),
        1,
        any.clauseText(),
        item,
        Map.of("i", item),
        any.trigger(),
        List.of(),
        null,
        true,
        null,
        any.settledAt().plusMillis(item.charAt(0)),
        null,
        any.events(),
        any.links());
  }

  private static ReportSearch of(String key) {
    return new ReportSearch(null, key, null, null, null, null);
  }

  @Test
  void eachKeyOfARaceFindsItsSuspectAndThenItsReportUntilThatIsDeleted() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      List<Report> stated = ITEMS.stream().map(SearchTest::raceFor).toList();
      var gap = Samples.gap("g", null, stated.toArray(Report[]::new));
      ledger.submit(Samples.findings(List.of(), List.of(gap))).get();
      for (String item : ITEMS) {
        assertThat(ledger.archive().suspects(of(item), null, 9).reports()).hasSize(1);
      }

      ledger.submit(Samples.findings(stated, List.of())).get();
      for (String item : ITEMS) {
        assertThat(ledger.archive().suspects(of(item), null, 9).reports()).isEmpty();
        assertThat(ledger.archive().search(of(item), null, 9).reports())
            .extracting(Report::summary)
            .containsExactly("a");
      }

      ledger.deleteReports(List.of(Samples.id(0))).get();
      for (String item : ITEMS) {
        assertThat(ledger.archive().search(of(item), null, 9).reports()).isEmpty();
      }
      assertThat(ledger.view().storage().deletions().ofLosses()).isZero();
    }
  }

  @Test
  void theFirstDigitsOfAGroupsIdFindItsReports() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      ledger.submit(Samples.reports(0, 2)).get();
      var cut = ReportSearch.ALL.inGroup(ledger.archive().groups().get(0).id().substring(0, 6));

      assertThat(ledger.archive().search(cut, null, 9).reports()).hasSize(1);
      assertThat(ledger.archive().groupsOf(cut)).hasSize(1);
    }
  }
}

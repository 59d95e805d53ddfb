package io.causeline.ledger.store;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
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
  void aSuspectIsListedUnderOneGap() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      List<Gap> gaps =
          List.of(Samples.gap("g", null, raceFor("a")), Samples.gap("h", null, raceFor("a")));
      ledger.submit(Samples.findings(List.of(), gaps)).get();

      assertThat(ledger.archive().briefGapsAfter(0, 9))
          .map(it -> it.value().suspects())
          .containsExactlyInAnyOrder(1, 0);
    }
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
  void groupsCountExactlyWhatTheSameSearchLists() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      cluster.get(0).submit(Samples.reports(1, 200)).get();
      // Its further keys are rows with no group, as all are in a ledger of an earlier format.
      List<Report> race = ITEMS.stream().map(SearchTest::raceFor).toList();
      cluster.get(0).submit(Samples.findings(race, List.of())).get();
      StoredFindings stored = cluster.get(0).archive().proven();
      List<String> groups = stored.groups().stream().map(StoredFindings.Group::id).toList();
      Random random = new Random(1);
      int found = 0;

      for (int turn = 0; turn < 500; turn++) {
        var search =
            new ReportSearch(
                pick(random, List.of("odd", "even")),
                pick(random, List.of("7", "8.0", "b")),
                pick(random, List.of("Dock/D-0", "Dock/D-7")),
                pick(random, groups),
                pick(random, List.of(Samples.START.plusMillis(random.nextInt(100)))),
                pick(random, List.of(Samples.START.plusMillis(random.nextInt(200)))));
        List<Report> listed = stored.search(search, null, 500).reports();
        var expected =
            listed.stream().collect(groupingBy(ChainShape::groupId)).entrySet().stream()
                .map(it -> summary(it.getKey(), it.getValue()))
                .toList();
        found += listed.isEmpty() ? 0 : 1;

        assertThat(stored.groupsOf(search))
            .as("%s", search)
            .map(it -> List.<Object>of(it.id(), it.count(), it.first(), it.example()))
            .containsExactlyInAnyOrderElementsOf(expected);
      }
      assertThat(found).isGreaterThan(200);
    }
  }

  private static List<Object> summary(String group, List<Report> latestFirst) {
    Report earliest = latestFirst.get(latestFirst.size() - 1);
    return List.of(group, (long) latestFirst.size(), earliest.settledAt(), latestFirst.get(0).id());
  }

  private static <T> @Nullable T pick(Random random, List<T> some) {
    return random.nextInt(3) == 0 ? some.get(random.nextInt(some.size())) : null;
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

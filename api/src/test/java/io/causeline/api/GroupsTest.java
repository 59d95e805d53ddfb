package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Event;
import io.causeline.report.Report;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupsTest {
  @Test
  void aSearchByTimeOrActorCountsWhatAFloodHasFollowed(@TempDir Path dir) throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir)) {
      List<Report> rare = Samples.reports(0, 1, "rare");
      monitor.store(rare);
      monitor.store(Samples.reports(1, 5_002, "flood"));
      String dock =
          rare.get(0).events().stream()
              .map(Event::actor)
              .filter(actor -> actor.startsWith("Dock"))
              .findFirst()
              .orElseThrow();

      for (ReportSearch search :
          List.of(
              new ReportSearch(null, null, null, null, Instant.EPOCH, null),
              new ReportSearch(null, null, dock, null, null, null))) {
        List<StoredFindings.Group> groups = monitor.ledger().archive().groupsOf(search);
        assertThat(groups).extracting(StoredFindings.Group::count).containsExactly(5_002L, 1L);
        assertThat(groups).isEqualTo(monitor.ledger().archive().groups());
      }
    }
  }
}

package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class DeletedReportsTest {
  @TempDir Path dir;

  @Test
  void aDeletedReportComesBackNeitherAsAReportNorAsASuspect() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      cluster.get(0).submit(Samples.reports(2, 4)).get();
      cluster.get(0).deleteReports(List.of(Samples.id(2), Samples.id(3))).get();
      cluster.stop(0);
      Ledger ledger = cluster.startAll().get(0);

      ledger.submit(Samples.reports(0, 4)).get();
      var suspecting = Samples.gap("g", null, Samples.report(2));
      ledger.submit(Samples.findings(List.of(), List.of(suspecting))).get();

      cluster.assertAllServe(2);
      assertThat(ledger.archive().gap("g").orElseThrow().suspects()).isEmpty();
    }
  }

  @Test
  void aLateViolationThatIsOlderThanWhatRetentionTookIsReported() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1)) {
      cluster.clock = () -> Times.micros(Samples.START.plusSeconds(60));
      Ledger ledger = cluster.startAll().get(0);
      ledger.submit(Samples.reports(2, 2_000)).get();
      ledger.retain(new Retention(0, 1 << 20, 0, 0)).get();
      cluster.await("the size holds", () -> ledger.view().storage().reportBytes() <= 1 << 20);
      ledger.retain(Retention.EVERYTHING).get();

      ledger.submit(Samples.reports(0, 3)).get();

      assertThat(ledger.archive().report(Samples.id(0))).isPresent();
      assertThat(ledger.archive().report(Samples.id(2))).isEmpty();
    }
  }

  @Test
  void whereMarksHaveGoneAGapTakesAReportsPlace() throws Exception {
    long start = Times.micros(Samples.START);
    try (DataFolder folder = new DataFolder(dir);
        Database database = new Database(folder.store(), true)) {
      Head head = new Head();
      head.checkedThrough = List.of(Long.MAX_VALUE);
      Database.Writing writing = database.write();
      DeletedReports deleted = new DeletedReports(head, writing);
      for (int i = 0; i < 3 * DeletedReports.MARKS_PER_ROUND; i++) {
        deleted.add(report("even", start + i));
      }
      deleted.save();
      writing.commit();

      // The first two are of the oldest round's time, but one is of another rule.
      Database.Writing late = database.write();
      ReportWriter reports =
          new ReportWriter(RuleBook.EMPTY, head, late, new GapWriter(head, late));
      Stream.of(0, 1, 100).map(Samples::report).map(PackedReport::of).forEach(reports::add);
      late.commit();

      assertThat(late.keysUnder("deleted/")).hasSize(2 * DeletedReports.MARKS_PER_ROUND);
      assertThat(late.keysUnder("report/")).containsOnly(Samples.id(1), Samples.id(100));
      List<StoredFindings.Change<Gap>> gaps =
          database.read(at -> new ArchiveReader(at).gapsAfter(0, 9));
      assertThat(gaps)
          .singleElement()
          .matches(gap -> Samples.covers(gap.value(), Samples.report(0)));
    }
  }

  private static PackedReport report(String rule, long settledAt) {
    String json = "{\"id\": \"%s%d\", \"rule\": \"%1$s\", \"settledAt\": %2$d, \"jsonBytes\": 0}";
    return Codec.read(json.formatted(rule, settledAt).getBytes(UTF_8), PackedReport.class);
  }
}

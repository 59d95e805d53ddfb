package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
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
  void oldMarksGiveWayToATimeThatIsBehindCheckedThrough() throws Exception {
    int count = 3 * DeletedReports.MARKS_PER_ROUND;
    try (DataFolder folder = new DataFolder(dir);
        Database database = new Database(folder.store(), true)) {
      Head head = new Head();
      head.checkedThrough = List.of(2L * count);
      Database.Writing writing = database.write();
      DeletedReports deleted = new DeletedReports(head, writing);
      for (int i = 0; i < count; i++) {
        deleted.add(report("a", 2L * i), false);
      }
      deleted.add(report("expired", 9), true);
      deleted.add(report("expired", 4L * count), true);
      deleted.save();
      writing.commit();

      DeletedReports read = new DeletedReports(head, database.write());
      for (int i = 0; i < count; i += 999) {
        assertThat(read.covers(report("a", 2L * i))).isTrue();
      }
      assertThat(database.write().keysUnder("deleted/"))
          .hasSizeLessThanOrEqualTo(2 * DeletedReports.MARKS_PER_ROUND);
      assertThat(read.covers(report("a", 2L * count - 3))).as("between two marks").isFalse();
      assertThat(read.covers(report("b", 1))).as("of another rule").isFalse();
      assertThat(read.covers(report("expired", 9))).isTrue();
      assertThat(read.covers(report("expired", 4L * count))).isTrue();
      assertThat(read.covers(report("expired", 3L * count))).as("not yet checked").isFalse();
    }
  }

  private static PackedReport report(String rule, long settledAt) {
    String json = "{\"id\": \"%s%d\", \"rule\": \"%1$s\", \"settledAt\": %2$d, \"jsonBytes\": 0}";
    return Codec.read(json.formatted(rule, settledAt).getBytes(UTF_8), PackedReport.class);
  }
}

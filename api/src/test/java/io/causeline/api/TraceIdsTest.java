package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.server.ApiServer;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceIdsTest {
  @Test
  void aReportIsFoundByItsTraceUntilItIsDeleted(@TempDir Path dir) throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(Samples.reports(0, 20, "paid"));
      ApiClient client = new ApiClient(List.of("127.0.0.1:" + server.port()), null);
      String trace = Samples.traceId(11);

      assertThat(found(client, trace)).containsExactly(Samples.id(11));
      assertThat(found(client, "00-" + trace.toUpperCase(Locale.ROOT) + "-b7ad6b7169203331-01"))
          .hasSize(1);
      assertThat(client.groupsOf(ReportSearch.ALL.inTrace(trace)))
          .extracting(StoredFindings.Group::count)
          .containsExactly(1L);
      assertThatThrownBy(() -> found(client, "0af7")).hasMessageContaining("32 hexadecimal digits");

      client.deleteReports(List.of(Samples.id(11)));
      assertThat(found(client, trace)).isEmpty();
    }
  }

  private static List<String> found(ApiClient client, String trace) {
    List<String> ids = new ArrayList<>();
    client.search(ReportSearch.ALL.inTrace(trace), 100, report -> ids.add(report.id()));
    return ids;
  }
}

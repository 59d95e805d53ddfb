package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.CheckedTimes.Span;
import io.causeline.api.server.ApiServer;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Json;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoverageTest {
  @Test
  void theTimesOfNodesThatOverlapAreOne() {
    List<NodeState> roster =
        List.of(
            new NodeState(1, "a", 10, Status.EXITED, 30),
            new NodeState(2, "b", 20, Status.GONE, 40),
            new NodeState(3, "c", 50, Status.SILENT, 60));

    assertThat(CheckedTimes.running(roster))
        .containsExactly(Span.of(10, 40), Span.of(50, Long.MAX_VALUE));
  }

  @Test
  void aRemovedRuleIsRememberedAndAGapIsFoundByItsKey(@TempDir Path dir) throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      List<StoredRules.Definition> paid = List.of(new StoredRules.Definition("paid", "1"));
      long installed = monitor.ledger().applyRules("paid", paid).get().appliedAt();
      long removed = monitor.ledger().applyRules("", List.of()).get().appliedAt();
      monitor.ledger().applyRules("paid", paid).get();
      monitor.store(List.of(), Samples.keyedGap("few", 2), Samples.keyedGap("many", 9));
      ApiClient client = new ApiClient(List.of("127.0.0.1:" + server.port()), null);

      assertThat(
              Json.MAPPER.readValue(client.relay("/api/v1/coverage"), CheckedTimes.class).removed())
          .isEqualTo(Map.of("paid", List.of(Span.of(installed, removed))));
      for (String key : List.of("7", "7.00")) {
        assertThat(
                Json.MAPPER
                    .readValue(client.relay("/api/v1/gaps?key=" + key), Page.class)
                    .changes())
            .extracting(change -> Objects.requireNonNull(change.gap()).id())
            .containsExactly("many");
      }
    }
  }
}

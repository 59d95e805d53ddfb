package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryTest {
  private final List<NodeState> roster = new ArrayList<>();

  @Test
  void theEndedNodesOfManyDeploysGoWithNoRetention() {
    List.of(Status.LIVE, Status.GONE, Status.SILENT, Status.GONE, Status.EXITED, Status.EXITED)
        .forEach(this::add);
    for (int left = Expiry.ENDED_NODES_KEPT; left > 0; left--) {
      add(Status.EXITED);
    }

    assertThat(Expiry.tooMany(roster, Expiry.ENDED_NODES_KEPT_MICROS + 6))
        .map(NodeState::id)
        .containsExactlyInAnyOrder(2, 5);
    assertThat(Expiry.tooMany(roster, Long.MAX_VALUE)).hasSize(3);
  }

  private void add(Status status) {
    int id = roster.size() + 1;
    roster.add(new NodeState(id, "n" + id, 0, status, id));
  }
}

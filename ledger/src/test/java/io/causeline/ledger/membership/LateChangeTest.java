package io.causeline.ledger.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.OvertakenException;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.UnavailableException;
import io.causeline.report.NodeState;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Operators' requests that reach the ledger after later ones. */
@Timeout(90)
@Execution(ExecutionMode.CONCURRENT)
class LateChangeTest {
  @TempDir Path dir;

  @Test
  void aRequestIsCarriedOutOnceAndNeverAfterALaterOne() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1)) {
      AtomicLong now = new AtomicLong(TestCluster.now());
      cluster.clock = now::get;
      Ledger ledger = cluster.startAll().get(0);
      long read = ledger.latestChange();
      Changes first = ledger.changes(new Basis(1, read, read), Author.MONITORS);
      first.switchFleet(false).get();

      // It was sent side by side with the first, which no client can have heard of yet.
      ledger.changes(new Basis(2, read, read), Author.MONITORS).switchNode("a", false).get();
      assertThatThrownBy(
              () ->
                  ledger.changes(new Basis(3, read, read), Author.MONITORS).switchFleet(true).get())
          .hasCauseInstanceOf(OvertakenException.class);
      now.addAndGet(1_000_000);
      assertThatThrownBy(
              () ->
                  ledger
                      .changes(new Basis(4, read, read), Author.MONITORS)
                      .switchNode("b", false)
                      .get())
          .hasCauseInstanceOf(UnavailableException.class);
      ledger
          .changes(new Basis(4, read, ledger.latestChange()), Author.MONITORS)
          .switchNode("c", false)
          .get();
      assertThat(ledger.view().nodesOff()).containsOnly("a", "c");
      assertThat(ledger.view().fleetOff()).isTrue();

      long known = ledger.latestChange();
      ledger.changes(new Basis(5, known, known), Author.MONITORS).switchFleet(true).get();
      first.switchFleet(false).get();
      assertThat(ledger.view().fleetOff()).as("the repeat changes nothing").isFalse();
    }
  }

  @Test
  void aRequestDoesNotOutliveARecovery() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      long read = cluster.get(0).latestChange();
      cluster.stop(1, 2);
      cluster.wipe(1);
      cluster.wipe(2);
      cluster.awaitProblem(0, "no majority");
      cluster.start(1, 2);
      cluster.recover(0, "may have been lost");
      cluster.awaitReady();

      Changes late =
          cluster
              .get(0)
              .changes(new Basis(1, read, cluster.get(0).latestChange()), Author.MONITORS);

      assertThatThrownBy(() -> late.switchFleet(false).get())
          .hasCauseInstanceOf(OvertakenException.class);
    }
  }

  @Test
  void aNodeThatHasReturnedIsNotDeclaredGone() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      int node = ledger.registerNode("run", "a", 0, 0).get().id();
      ledger.setNodeStatus(node, NodeState.Status.SILENT, 1).get();
      List<NodeState> silent = ledger.view().roster();
      ledger.setNodeStatus(node, NodeState.Status.LIVE, 2).get();

      assertThatThrownBy(() -> ledger.declareGone("a", silent, 3).get())
          .hasMessageContaining("has been heard");
      assertThat(ledger.view().roster()).map(NodeState::status).containsOnly(NodeState.Status.LIVE);
    }
  }
}

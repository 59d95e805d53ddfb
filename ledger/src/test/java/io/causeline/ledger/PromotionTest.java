package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(200)
class PromotionTest {
  @TempDir Path dir;

  @Test
  void aMonitorThatIsGivenAVoteReadsAllThatItsViewHas() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 6).startAll()) {
      int leader = cluster.leader();
      Ledger writer = cluster.get(leader);
      writer.submit(Samples.reports(0, 1)).get();
      AtomicBoolean done = new AtomicBoolean();
      var writing =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 1; !done.get(); i++) {
                  writer.submit(Samples.reports(i, i + 1)).join();
                }
              },
              task -> new Thread(task).start());
      try {
        int spare = 5;
        // Each leaves in turn, since a promoted monitor reads from one of them, which then lags.
        for (int turn = 0; turn < 6; turn++) {
          int voter = (spare + 1) % 6 == leader ? (spare + 2) % 6 : (spare + 1) % 6;
          cluster.awaitReady();
          promote(cluster, writer, spare, voter);
          writer.addMonitor(cluster.member(voter)).get();
          spare = voter;
        }
      } finally {
        done.set(true);
        writing.join();
      }
    }
  }

  /** A follower of the feed steps to the view's end when it is given an empty page. */
  private static void promote(TestCluster cluster, Ledger writer, int spare, int voter) {
    Ledger reader = cluster.get(spare);
    var removal = writer.removeMonitor("m" + voter);
    for (int readsLeft = 2000; readsLeft > 0; ) {
      try {
        StoredFindings archive = reader.archive().proven();
        for (int i = 0; i < 50; i++) {
          long end = reader.view().sequence();
          assertThat(archive.reportsAfter(end - 1, 1)).as("the report at %d", end).isNotEmpty();
          readsLeft -= reader.view().health().voters().contains("m" + spare) ? 1 : 0;
        }
      } catch (UnavailableException meanwhile) {
        cluster.awaitReady(spare);
      }
    }
    removal.join();
  }
}

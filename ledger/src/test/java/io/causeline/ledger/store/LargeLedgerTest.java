package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.membership.RosterPages;
import io.causeline.ledger.membership.StateFeed;
import io.causeline.ledger.raft.PeerCalls;
import io.causeline.report.NodeState;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Monitors that join a ledger which has grown for a long time. */
@Timeout(150)
@Execution(ExecutionMode.CONCURRENT)
class LargeLedgerTest {
  @TempDir Path dir;

  @Test
  void aCopyThatTakesLongerThanTheLogReachesIsNotInVain() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3)) {
      for (int i = 0; i < 3; i++) {
        cluster.gate(i);
      }
      int leader = cluster.startAll().leader();
      int wiped = (leader + 1) % 3;
      Ledger ledger = cluster.get(leader);
      byte[] noise = new byte[500_000];
      new Random(1).nextBytes(noise);
      ledger.applyRules(Base64.getEncoder().encodeToString(noise), List.of()).get();
      cluster.stop(wiped);
      cluster.wipe(wiped);
      for (int i = 0; i < 3; i++) {
        cluster.gate(i).slowTo(200_000);
      }

      cluster.start(wiped);

      // Each of these fills the log, and leaves the database as it is.
      String padding = "x".repeat(8_000);
      cluster.await(
          "the copy has caught up",
          () -> {
            ledger.nameClauses(padding, List.of()).exceptionally(inElection -> null).join();
            return cluster.get(wiped).view().health().ready();
          });
    }
  }

  @Test
  void aMonitorWithoutAVoteGetsALongRosterInParts() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 6);
        PeerCalls peers = new PeerCalls(null, Format.CURRENT)) {
      cluster.start(0, 1, 2, 3, 4);
      cluster.awaitReady();
      Ledger voter = cluster.get(0);
      for (int thousand = 0; thousand < 10; thousand++) {
        CompletableFuture.allOf(
                IntStream.range(1_000 * thousand, 1_000 * (thousand + 1))
                    .mapToObj(run -> voter.registerNode("run" + run, "node", 0, 0))
                    .toArray(CompletableFuture<?>[]::new))
            .get();
      }

      Ledger observer = cluster.startAll().get(5);
      observer.setNodeStatus(7, NodeState.Status.EXITED, 1).get();
      observer.registerNode("last", "node", 0, 0).get();

      voter.latestChange();
      cluster.await("the voter shows it", () -> voter.view().roster().size() == 10_001);
      assertThat(observer.view().roster()).isEqualTo(voter.view().roster());
      assertThat(observer.view().nodeByRun()).isEqualTo(voter.view().nodeByRun());
      byte[] question = Codec.write(StateFeed.question(null, RosterPages.NONE, 0));
      assertThat(
              peers.call(cluster.member(0).ledgerAddress(), PeerCalls.Call.WATCH, question).get())
          .hasSizeLessThan(Codec.write(voter.view().roster()).length);
    }
  }
}

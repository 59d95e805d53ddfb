package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Format;
import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.group.Voter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Connected majorities have one leader, whatever came before. */
@Timeout(200)
@Execution(ExecutionMode.CONCURRENT)
class MajorityTest {
  @TempDir Path dir;

  @Test
  void votersThatCannotBeCalledKeepTheirVotes() throws Exception {
    try (TestCluster cluster = gated(5)) {
      int leader = cluster.leader();
      List<Integer> victims = List.of((leader + 1) % 5, (leader + 2) % 5);
      for (int victim : victims) {
        cluster.gate(victim).shut();
      }
      victims.forEach(victim -> cluster.awaitProblem(victim, "does not hear from the leader"));
      // The fault's length, and no wait for anything.
      Thread.sleep(6_000);

      cluster.stop(leader);
      for (int victim : victims) {
        cluster.gate(victim).open();
      }

      cluster.get(victims.get(0)).submit(Samples.reports(0, 5)).get();
      cluster.awaitReady();
      cluster.assertAllServe(5);
    }
  }

  @Test
  void aVoterThatMissedTwoRestartsVotesForThoseWhoRestarted() throws Exception {
    try (TestCluster cluster = gated(5)) {
      int away = (cluster.leader() + 1) % 5;
      int[] others = {(away + 1) % 5, (away + 2) % 5, (away + 3) % 5, (away + 4) % 5};
      cluster.gate(away).shut();
      for (int i = 0; i < 2; i++) {
        cluster.stop(others[i]);
        cluster.start(others[i]);
        cluster.awaitReady(others);
      }
      // More than the log keeps, so the absent one must copy the database too.
      for (int i = 0; i < 50; i++) {
        var stored = cluster.get(others[0]).submit(Samples.reports(8 * i, 8 * i + 8));
        cluster.get(others[0]).latestChange();
        stored.get();
      }
      cluster.stop(others[2], others[3]);
      cluster.awaitProblem(others[0], "no majority");
      cluster.awaitProblem(others[1], "no majority");

      cluster.gate(away).open();

      cluster.awaitReady();
      cluster.assertAllServe(400);
    }
  }

  @Test
  void aMonitorThatDiesWhileItRejoinsKeepsNoOneOut() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll();
        PeerCalls peers = new PeerCalls(null, Format.CURRENT)) {
      int leader = cluster.leader();
      int victim = (leader + 1) % 3;
      cluster.stop(victim);
      Voter dead = new Voter("m" + victim, "dead", cluster.member(victim).ledgerAddress());
      var asks = new CompletableFuture<?>[20];
      for (int i = 0; i < asks.length; i++) {
        asks[i] =
            peers.call(
                cluster.member(leader).ledgerAddress(), PeerCalls.Call.JOIN, Codec.write(dead));
        cluster.get(leader).submit(Samples.reports(i, i + 1)).get();
      }
      CompletableFuture.allOf(asks).get();

      cluster.start(victim);

      // Ratis notices the dead one by itself only when nothing is written.
      BooleanSupplier back = () -> cluster.get(victim).view().health().ready();
      cluster.await(
          "it is back",
          () ->
              cluster
                  .get(leader)
                  .assign(List.of())
                  .handle((done, e) -> back.getAsBoolean())
                  .join());
      cluster.assertAllServe(asks.length);
    }
  }

  @Test
  void aMajorityThatARecoveryGaveUpDoesNotGoOnAsASecondCluster() throws Exception {
    try (TestCluster cluster = gated(3)) {
      int leader = cluster.leader();
      List<Integer> lost = List.of(leader, (leader + 1) % 3).stream().sorted().toList();
      int left = (leader + 2) % 3;
      cluster.stop(left);
      for (int monitor : lost) {
        cluster.gate(monitor).refuseNew();
      }
      cluster.start(left, 3);
      cluster.awaitProblem(3, "no majority");
      cluster.awaitProblem(left, "no majority");
      cluster.recover(3, lost.stream().map(i -> "m" + i).toList());
      cluster.awaitReady(left, 3);
      cluster.get(3).submit(Samples.reports(0, 5)).get();

      for (int monitor : lost) {
        cluster.gate(monitor).open();
      }

      cluster.awaitProblem(lost.get(0), "not one of the cluster's");
      cluster.stop(lost.get(0));
      cluster.await("the other follows", () -> cluster.get(lost.get(1)).view().reports() == 5);
    }
  }

  @Test
  void aRemovalThatWouldLeaveNoMajorityIsRefused() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      cluster.stop(3, 4);
      cluster.get(0).submit(Samples.reports(0, 5)).get();

      assertThatThrownBy(() -> cluster.get(0).removeMonitor("m2").get())
          .hasMessageContaining("without m2 there would be no majority");

      cluster.get(0).removeMonitor("m4").get();
      cluster.await("m4 has left", () -> cluster.get(0).view().health().voters().size() == 4);
      cluster.assertAllServe(5);
    }
  }

  @Test
  void aLeaderCanHandTheLeadOn() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      int leader = cluster.leader();
      cluster.await(
          "another leads",
          () -> {
            cluster.get(leader).resign();
            String now = cluster.get(leader).view().health().leader();
            return now != null && !now.equals("m" + leader);
          });
      cluster.get(leader).submit(Samples.reports(0, 1)).get();
      cluster.assertAllServe(1);
    }
  }

  @Test
  void aLeaderThatCannotBeCalledGivesUpTheLead() throws Exception {
    try (TestCluster cluster = gated(3)) {
      int leader = cluster.leader();
      cluster.gate(leader).shut();

      var first = cluster.get((leader + 1) % 3).submit(Samples.reports(0, 1));
      var second = cluster.get((leader + 2) % 3).submit(Samples.reports(1, 2));

      cluster.await("both are stored", () -> first.isDone() && second.isDone());
      assertThat(cluster.get((leader + 1) % 3).archive().report(Samples.id(1))).isPresent();
    }
  }

  @Test
  void soDoesOneThatOnlySomeCanCall() throws Exception {
    try (TestCluster cluster = gated(3)) {
      int leader = cluster.leader();
      cluster.gate(leader).shut();
      cluster.gate(leader).open();
      cluster.get((leader + 1) % 3).submit(Samples.reports(0, 1)).get();
      cluster.gate(leader).refuseNew();

      var shutOut = cluster.get((leader + 2) % 3).submit(Samples.reports(1, 2));

      cluster.await("it is stored", shutOut::isDone);
      assertThat(cluster.get((leader + 2) % 3).archive().report(Samples.id(1))).isPresent();
    }
  }

  private TestCluster gated(int size) throws Exception {
    TestCluster cluster = new TestCluster(dir, size);
    for (int i = 0; i < size; i++) {
      cluster.gate(i);
    }
    return cluster.startAll();
  }
}

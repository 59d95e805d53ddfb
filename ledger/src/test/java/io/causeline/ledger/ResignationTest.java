package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.group.Voter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResignationTest {
  @Test
  void aLeaderWhoseDiskHangsUnderItsSupervisorStillHandsTheLeadOn(@TempDir Path dir)
      throws Exception {
    var hangs = new CompletableFuture<Boolean>();
    var wakes = new CompletableFuture<Boolean>();
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      int leader = cluster.leader();
      Ledger other = cluster.get((leader + 1) % 3);
      try {
        cluster.atEachLookAtDisk.put(
            leader,
            () -> {
              hangs.complete(true);
              wakes.join();
            });
        hangs.get();

        cluster.await(
            "another leads",
            20,
            () -> {
              cluster.get(leader).resign();
              String leads = other.view().health().leader();
              return leads != null && !leads.equals("m" + leader);
            });
      } finally {
        wakes.complete(true);
      }
    }
  }

  @Test
  void aLeadThatIsHandedOnReachesEveryVoter() {
    List<Voter> voters =
        Stream.of("d", "a", "e", "c", "b").map(name -> new Voter(name, "life", "")).toList();

    assertThat(
            Stream.iterate("c", name -> Voter.nextAfter(name, voters).orElseThrow().name())
                .limit(6))
        .containsExactly("c", "d", "e", "a", "b", "c");
  }
}

package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.Canvass.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CanvassTest {
  @Test
  void onlyTheVoterWithTheLongestLogStandsAndOfEqualsTheLastByName() {
    assertThat(standing(answer("a", true, 8), answer("b", true, 7), answer("c", true, 7)))
        .containsExactly("a");
    assertThat(standing(answer("a", true, 8), answer("b", true, 8), answer("c", true, 7)))
        .containsExactly("b");
  }

  @Test
  void nobodyStandsUnlessAMajorityMissesTheLeader() {
    assertThat(standing(answer("a", true, 8), answer("b", true, 7))).isEmpty();
    assertThat(standing(answer("a", true, 8), answer("b", true, 7), answer("c", false, 7)))
        .isEmpty();
  }

  @Test
  void aLeaderThatIsWronglyMissedStaysAndOneThatHasStoppedIsReplaced(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      int leader = cluster.leader();
      List<Integer> others = IntStream.range(0, 5).filter(it -> it != leader).boxed().toList();
      Runnable miss = () -> others.forEach(it -> cluster.get(it).missLeader("m" + leader));
      for (int round = 0; round < 10; round++) {
        miss.run();
        cluster.get(others.get(0)).submit(Samples.reports(round, round + 1)).get();
      }
      assertThat(cluster.leader()).isEqualTo(leader);

      cluster.stop(leader);
      cluster.await(
          "another leads",
          () -> {
            miss.run();
            String leads = cluster.get(others.get(0)).view().health().leader();
            return leads != null && !leads.equals("m" + leader);
          });
      cluster.awaitReady();
      cluster.assertAllServe(10);
    }
  }

  private static List<String> standing(Answer... all) {
    List<String> names = new ArrayList<>();
    for (Answer own : all) {
      List<Answer> others = new ArrayList<>(List.of(all));
      others.remove(own);
      if (own.missesLeader() && Canvass.shouldStand(own, others, 5)) {
        names.add(own.voter().name());
      }
    }
    return names;
  }

  private static Answer answer(String name, boolean missesLeader, long lastIndex) {
    return new Answer(new Voter(name, "", ""), missesLeader, TermIndex.valueOf(1, lastIndex));
  }
}

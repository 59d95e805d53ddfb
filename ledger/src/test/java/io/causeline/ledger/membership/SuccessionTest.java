package io.causeline.ledger.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.group.Membership;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Monitors that run leave one at a time, each once no copy of the records is lacking. */
@Timeout(200)
class SuccessionTest {
  @TempDir Path dir;

  @Test
  void theNextWaitsForTheCopiesUnlessItsMonitorIsDead() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      int leader = cluster.leader();
      Ledger ledger = cluster.get(leader);
      for (int step = 1; step <= 3; step++) {
        ledger.replaceMonitor("m" + (leader + step) % 5, cluster.member(4 + step)).get();
      }
      IntStream.range(0, 5).forEach(i -> cluster.get(i).copiesAreWholeOn(members(ledger)));
      cluster.start(5, 6, 7);
      cluster.awaitReady(5, 6, 7);
      cluster.await("one has left", () -> ledger.successors().size() < 3);
      // Time enough for the others to do what they must not.
      Thread.sleep(5_000);
      assertThat(ledger.successors()).hasSize(2);

      ledger.copiesAreWholeOn(members(ledger));
      cluster.await("the next has left", () -> ledger.successors().size() == 1);

      String last = ledger.successors().values().iterator().next();
      cluster.stop(Integer.parseInt(last.substring(1)));
      cluster.await("the dead one has left", () -> ledger.successors().isEmpty());
    }
  }

  @Test
  void ofRemovalsThatAreSentTogetherOneIsMadeAndTheOthersWaitForTheCopies() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 9).startAll()) {
      Ledger ledger = cluster.get(0);
      Runnable whole =
          () ->
              IntStream.range(0, 5).forEach(i -> cluster.get(i).copiesAreWholeOn(members(ledger)));
      whole.run();
      cluster.stop(8);

      IntStream.range(5, 8)
          .mapToObj(i -> cluster.get(i - 4).removeMonitor("m" + i).exceptionally(waits -> null))
          .toList()
          .forEach(CompletableFuture::join);
      ledger.removeMonitor("m8").get();
      cluster.await("the dead one has left", () -> !members(ledger).contains("m8"));

      assertThat(members(ledger)).hasSize(7);
      String next = Collections.max(members(ledger));
      assertThatThrownBy(() -> ledger.removeMonitor(next).get())
          .hasMessageContaining(Changes.MUST_STAY);
      whole.run();
      cluster.await(
          "the next may leave",
          () -> ledger.removeMonitor(next).handle((done, failure) -> failure == null).join());
    }
  }

  @Test
  void aReplacedMemberWithoutAVoteStaysUntilItsArchiveIsCopiedUnlessItIsDead() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 7).startAll()) {
      Ledger ledger = cluster.get(0);
      var isCopied = new AtomicBoolean();
      for (int i = 0; i < 5; i++) {
        cluster.get(i).copiesAreWholeOn(Set.of("m0", "m1", "m2", "m3", "m4"));
        cluster.get(i).askBeforeOneLeaves(monitor -> isCopied.get());
      }
      cluster.stop(6);

      ledger.replaceMonitor("m5", cluster.member(7)).get();
      ledger.replaceMonitor("m6", cluster.member(8)).get();
      cluster.await("the dead one has left", () -> !members(ledger).contains("m6"));
      assertThat(members(ledger)).contains("m5", "m7", "m8");
      assertThat(ledger.successors()).isEqualTo(Map.of("m7", "m5"));

      cluster.stop(5);
      // Time enough for the leader to ask again.
      Thread.sleep(7_000);
      assertThat(members(ledger)).as("with one that died while it waited").contains("m5");

      cluster.start(5);
      isCopied.set(true);
      cluster.await("the other has left", () -> !members(ledger).contains("m5"));
      assertThat(ledger.view().health().voters()).containsExactly("m0", "m1", "m2", "m3", "m4");
    }
  }

  @Test
  void aRemovalAndAReplacementWaitForEachOther() {
    var members =
        new Membership(
            IntStream.range(0, 5).mapToObj(i -> TestCluster.member(i, i)).toList(),
            Map.of("m4", "m0"),
            List.of());
    var replacing = new Succession();
    var removing = new Succession();
    replacing.copiesAreWholeOn(Set.of("m0", "m1", "m2", "m3"));
    removing.copiesAreWholeOn(Set.of("m0", "m1", "m2", "m3"));

    assertThat(replacing.allows("m4", false, members, 0)).isTrue();
    assertThat(replacing.allowsRemoval("m1", members, 0)).isFalse();
    assertThat(removing.allowsRemoval("m1", members, 0)).isTrue();
    assertThat(removing.allows("m4", false, members, 0)).isFalse();
    Membership fewer = members.without(Set.of("m1"));
    assertThat(removing.allows("m4", false, fewer, 60_000_000_000L)).isFalse();
    assertThat(removing.allowsRemoval("m2", fewer, 60_000_000_000L)).isFalse();
  }

  @Test
  void aLoneMonitorStaysUntilItsSuccessorHasTheCopies() {
    var members =
        new Membership(
            List.of(TestCluster.member(0, 1), TestCluster.member(1, 2)),
            Map.of("m1", "m0"),
            List.of());
    var succession = new Succession();

    succession.copiesAreWholeOn(Set.of("m0"));
    assertThat(succession.allows("m1", false, members, 0)).isFalse();
    succession.copiesAreWholeOn(Set.of("m0", "m1"));
    assertThat(succession.allows("m1", false, members, 0)).isTrue();
  }

  @Test
  void soDoesOneThatIsLowOnDiskHoweverLongThatTakes() {
    var members =
        new Membership(
            List.of(TestCluster.member(0, 1), TestCluster.member(1, 2)),
            Map.of("m1", "m0"),
            List.of());
    var succession = new Succession();
    succession.copiesAreWholeOn(Set.of("m0"));

    for (long second = 0; second < 600; second++) {
      assertThat(succession.allows("m1", true, members, second * 1_000_000_000)).isFalse();
    }
  }

  @Test
  void noneLeavesUntilTheArchivesCanSpareIt() {
    var members =
        new Membership(
            IntStream.range(0, 5).mapToObj(i -> TestCluster.member(i, i)).toList(),
            Map.of("m4", "m0"),
            List.of());
    var succession = new Succession();
    succession.copiesAreWholeOn(Set.of("m0", "m1", "m2", "m3", "m4"));
    succession.askBeforeOneLeaves("m2"::equals);
    assertThat(succession.allows("m4", false, members, 0)).isFalse();
    assertThat(succession.allowsRemoval("m1", members, 0)).isFalse();

    succession.askBeforeOneLeaves("m0"::equals);
    assertThat(succession.allows("m4", false, members, 0)).isTrue();
  }

  @Test
  void aMonitorThatHasTheOnlyCopiesIsNotRemoved() {
    var members =
        new Membership(
            List.of(TestCluster.member(0, 1), TestCluster.member(1, 2)), Map.of(), List.of());
    var succession = new Succession();

    succession.copiesAreWholeOn(Set.of("m0"));
    assertThat(succession.allowsRemoval("m0", members, 0)).isFalse();
    succession.copiesAreWholeOn(Set.of("m0", "m1"));
    assertThat(succession.allowsRemoval("m0", members, 0)).isTrue();
  }

  @Test
  void aSuccessorThatCannotJoinLosesItsTurn() {
    var members =
        new Membership(
            IntStream.range(0, 5).mapToObj(i -> TestCluster.member(i, i)).toList(),
            Map.of("m3", "m0", "m4", "m1"),
            List.of());
    var succession = new Succession();
    succession.copiesAreWholeOn(Set.of("m0", "m1", "m2"));

    for (long second = 0; second < 15; second++) {
      assertThat(succession.allows("m3", false, members, second * 1_000_000_000)).isTrue();
      assertThat(succession.allows("m4", false, members, second * 1_000_000_000)).isFalse();
    }
    succession.allows("m3", false, members, 16_000_000_000L);
    assertThat(succession.allows("m4", false, members, 16_000_000_000L)).isTrue();
    assertThat(succession.allows("m3", false, members, 40_000_000_000L)).isFalse();
  }

  @Test
  void monitorsThatAreLowOnDiskLeaveOneAtATimeToo() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      Ledger ledger = cluster.get(0);
      for (int i = 0; i < 3; i++) {
        cluster.get(i).copiesAreWholeOn(Set.of("m0", "m1", "m2"));
        cluster.freeBytes.put(i, 70L << 20);
      }
      cluster.await("all are low", () -> ledger.view().storage().lowMonitors().size() == 3);
      ledger.replaceMonitor("m1", cluster.member(3)).get();
      ledger.replaceMonitor("m2", cluster.member(4)).get();
      cluster.start(3, 4);
      IntStream.range(0, 5).forEach(i -> cluster.get(i).copiesAreWholeOn(members(ledger)));

      cluster.await("one has left", () -> ledger.successors().size() < 2);
      // Time enough for the other to do what it must not.
      Thread.sleep(5_000);
      assertThat(ledger.successors()).hasSize(1);
    }
  }

  @Test
  void aMonitorWhoseDiskIsNearlyFullIsReplacedOnceItsSuccessorHasTheCopies() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger old = cluster.get(0);
      old.copiesAreWholeOn(Set.of());
      old.replaceMonitor("m0", cluster.member(1)).get();
      cluster.freeBytes.put(0, 70L << 20);
      cluster.start(1);
      old.copiesAreWholeOn(Set.of("m0", "m1"));

      cluster.await(
          "it votes", () -> cluster.get(1).view().health().voters().equals(List.of("m1")));
    }
  }

  private static Set<String> members(Ledger ledger) {
    return ledger.view().members().stream().map(Member::name).collect(Collectors.toSet());
  }
}

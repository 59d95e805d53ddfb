package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Samples;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.disk.DataFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code monitors recover} starts from, and what it may give up. */
@Timeout(150)
@Execution(ExecutionMode.CONCURRENT)
class ForcedRecoveryTest {
  @TempDir Path dir;

  @Test
  void theOperatorsWordCountsForOneOutageOnly() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 6).startAll()) {
      loseThreeDisks(cluster);
      cluster.awaitProblem(5, "may have been lost");
      long outage = cluster.get(5).outage();
      cluster.get(5).recoverWithout(List.of(), outage).get();
      cluster.awaitReady();

      loseThreeDisks(cluster);

      for (int i = 0; i < 6; i++) {
        cluster.awaitProblem(i, "may have been lost");
      }
      assertThatThrownBy(() -> cluster.get(5).recoverWithout(List.of(), outage).get())
          .hasMessageContaining("an earlier outage");
    }
  }

  @Test
  void aRecoveryThatACrashInterruptsMustBeForcedAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      moveOnlyCopy(cluster, 3, 0);
      // All that an empty monitor has stored when it has accepted the proposal.
      for (int i = 1; i < 3; i++) {
        try (DataFolder folder = new DataFolder(cluster.dir(i))) {
          folder.promise(System.currentTimeMillis());
        }
      }

      cluster.start(0, 1, 2);

      cluster.recover(0, "may have been lost with the empty or damaged disks of m1, m2");
      cluster.awaitReady();
      cluster.assertAllServe(5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aBackupRestoresOntoNewAddresses(int moved) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      int holder = 2 + moved;
      moveOnlyCopy(cluster, 3, holder);
      cluster.founders = List.of(moved, moved + 1, moved + 2);
      cluster.start(moved, moved + 1, moved + 2);
      cluster.awaitProblem(moved, "recover --without m0");
      cluster.awaitProblem(moved + 1, "recover --without m0");

      cluster.recover(holder, "no majority", List.of("m0", "m1", "m2").subList(0, moved));

      cluster.awaitReady();
      cluster.assertAllServe(5);
    }
  }

  @Test
  void aBackupRestoresOntoAMonitorThatHadNoVote() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 6).startAll()) {
      moveOnlyCopy(cluster, 6, 5);
      cluster.start(5, 0, 1, 2, 3);
      for (int i = 0; i < 4; i++) {
        cluster.awaitProblem(i, "recover --without m4");
      }
      cluster.start(4);

      cluster.recover(5, "may have been lost");

      cluster.awaitReady();
      cluster.assertAllServe(5);
      assertThat(cluster.get(0).view().members()).hasSize(6);
    }
  }

  @Test
  void aCopyThatHoldsMoreThanTheRecoveredClusterIsKeptAside() throws Exception {
    Path aside;
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.stop(2);
      cluster.get(0).submit(Samples.reports(0, 5)).get();
      cluster.assertAllServe(5);
      cluster.stop(0, 1);
      cluster.wipe(1);
      cluster.start(1, 2);
      cluster.awaitProblem(1, "recover --without m0`");
      cluster.recover(2, "recover --without m0`", List.of("m0"));
      cluster.awaitReady();

      cluster.startAll().assertAllServe(0);

      assertThat(replacedIn(cluster.dir(2))).isEmpty();
      assertThat(replacedIn(cluster.dir(0))).hasSize(1);
      aside = replacedIn(cluster.dir(0)).get(0);
    }
    try (TestCluster rescue = new TestCluster(Files.createDirectory(dir.resolve("rescue")), 3)) {
      TestCluster.copy(aside, rescue.dir(3));
      rescue.founders = List.of(3, 4);
      rescue.start(3, 4);
      rescue.awaitProblem(4, "no majority");
      rescue.awaitProblem(3, "no majority");
      rescue.await("monitor 3 has reached monitor 4", 5, () -> acceptsRecovery(rescue));
      rescue.awaitReady();
      rescue.assertAllServe(5);
    }
  }

  /** A first call to a monitor that was not yet listening is followed by a pause. */
  private static boolean acceptsRecovery(TestCluster rescue) {
    try {
      rescue.recover(3, List.of("m0", "m1", "m2"));
      return true;
    } catch (Exception e) {
      assertThat(e).hasMessageContaining("a report must reach 2 disks, and 1 are left");
      return false;
    }
  }

  private static List<Path> replacedIn(Path monitor) throws Exception {
    return DataFolder.list(monitor).stream()
        .filter(file -> file.getFileName().toString().startsWith("replaced-"))
        .toList();
  }

  private static void loseThreeDisks(TestCluster cluster) throws Exception {
    cluster.stop(0, 1, 2);
    for (int i = 0; i < 3; i++) {
      cluster.wipe(i);
    }
    cluster.awaitProblem(3, "no majority");
    cluster.awaitProblem(4, "no majority");
    cluster.start(0, 1, 2);
  }

  private static void moveOnlyCopy(TestCluster cluster, int size, int holder) throws Exception {
    cluster.get(0).submit(Samples.reports(0, 5)).get();
    cluster.close();
    Path backup = Files.move(cluster.dir(0), cluster.dir(99));
    for (int i = 1; i < size; i++) {
      cluster.wipe(i);
    }
    Files.move(backup, cluster.dir(holder));
  }
}

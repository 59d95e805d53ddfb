package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.report.Findings;
import io.causeline.report.RuleCounts;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Disks that are full, far behind, another cluster's, or mostly gone. */
@Timeout(150)
class DiskTest {
  @TempDir Path dir;

  @Test
  void aFullDiskCostsOneMonitorUntilThereIsRoomThoughTheLogHasMovedOn() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.get(0).applyRules("", List.of(new RuleSet.Definition("a", "1"))).get();
      cluster.fullDisks.add(2);
      cluster.awaitProblem(2, "is full");
      RuleCounts one = new RuleCounts(1, 1, 0, 0, List.of(), List.of());
      var held =
          cluster
              .get(2)
              .submit(new Findings(List.of(), List.of(), List.of(), Map.of(), Map.of("a", one)));
      for (int i = 0; i < 500; i += 10) {
        var stored = cluster.get(0).submit(Samples.reports(i, i + 10));
        cluster.get(0).switchFleet(true).get();
        stored.get();
      }
      assertThat(namesUnder(cluster.dir(0).resolve("logs").toFile()))
          .as("the log's start is gone")
          .anyMatch(name -> name.startsWith("log_"))
          .noneMatch(name -> name.startsWith("log_0-"));
      assertThatThrownBy(() -> cluster.get(2).archive().groups()).hasMessageContaining("is full");

      cluster.fullDisks.clear();

      held.get();
      cluster.awaitReady();
      cluster.assertAllServe(500);
      assertThat(cluster.get(1).view().counts()).containsEntry("a", one);
    }
  }

  @Test
  void aLostMajorityOfDisksIsNotPassedOverInSilence() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.get(2).submit(Samples.reports(0, 5)).get();
      cluster.stop(0, 1, 2);
      cluster.wipe(0);
      cluster.wipe(1);
      cluster.start(0, 1, 2);
      cluster.awaitProblem(2, "may have been lost with the empty or damaged disks of m0, m1");

      cluster.get(0).recoverWithout(List.of()).get();

      cluster.awaitReady();
      cluster.assertAllServe(5);
    }
  }

  @Test
  void aMinorityGoesOnOnlyWithEnoughNewMonitorsForAMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 5)).get();
      cluster.stop(1, 2);
      cluster.awaitProblem(0, "no majority");
      assertThatThrownBy(() -> cluster.get(0).recoverWithout(List.of("m1", "m2")).get())
          .hasMessageContaining("first start empty monitors");
      cluster.start(3);
      cluster.awaitProblem(3, "no majority");

      cluster.get(0).recoverWithout(List.of("m1", "m2")).get();

      cluster.awaitReady();
      cluster.assertAllServe(5);
      assertThat(cluster.get(3).view().health().voters()).containsExactly("m0", "m2", "m3");
    }
  }

  @Test
  void anotherClustersDataIsNeitherUsedNorOverwritten() throws Exception {
    Path stranger;
    try (TestCluster other = new TestCluster(dir.resolve("other"), 1).startAll()) {
      stranger = other.dir(0);
    }
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.stop(2);
      cluster.wipe(2);
      TestCluster.copy(stranger, cluster.dir(2));
      cluster.start(2);
      cluster.awaitProblem(2, "holds another cluster's data");
    }
  }

  @Test
  void aDamagedOnlyCopyDoesNotBecomeANewCluster() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 50)).get();
      cluster.stop(0);
      cluster.startAll();
      assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("another monitor is using");
      cluster.stop(0);
      TestCluster.damage(cluster.dir(0), file -> file.toString().endsWith(".sst"));
      cluster.start(0);
      cluster.awaitProblem(0, "is damaged");
      assertThat(cluster.dir(0).resolve("damaged")).isNotEmptyDirectory();
    }
  }

  /** Unlike {@link Files#walk}, this bears files that Ratis purges meanwhile. */
  private static Stream<String> namesUnder(File path) {
    File[] children = path.listFiles();
    return children == null
        ? Stream.of(path.getName())
        : Stream.of(children).flatMap(DiskTest::namesUnder);
  }
}

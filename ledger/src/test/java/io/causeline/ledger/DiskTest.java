package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.report.Findings;
import io.causeline.report.RuleCounts;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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
      cluster.get(0).applyRules("", List.of(new StoredRules.Definition("a", "1"))).get();
      cluster.freeBytes.put(2, 0L);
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

      cluster.freeBytes.clear();

      held.get();
      cluster.awaitReady();
      cluster.assertAllServe(500);
      assertThat(cluster.get(1).view().counts()).containsEntry("a", one);
    }
  }

  @Test
  void aCopyOfTheDatabaseAsksForRoomAndWaitsForIt() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 5)).get();
      cluster.stop(2);
      cluster.wipe(2);
      cluster.freeBytes.put(2, 4L << 20);
      cluster.start(2);
      cluster.awaitProblem(2, "MB free for a copy of the database");
      cluster.await(
          "the room that it asks for is enough",
          () -> {
            cluster.freeBytes.merge(2, cluster.get(2).roomWanted(), Math::max);
            return cluster.get(2).view().health().ready();
          });
      cluster.assertAllServe(5);
      assertThat(cluster.get(2).roomWanted()).isZero();
    }
  }

  @Test
  void aRecoveryOnDisksWithNoRoomForASecondDatabaseNeedsNone() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 3_000)).get();
      cluster.assertAllServe(3_000);
      cluster.stop(0);
      cluster.awaitReady();
      cluster.get(1).submit(Samples.reports(3_000, 3_020)).get();
      cluster.stop(1, 2, 3, 4);
      // That is a megabyte over the least that a monitor runs with, and the database has several.
      IntStream.range(0, 3).forEach(i -> cluster.freeBytes.put(i, 40L << 20));
      cluster.start(0, 1, 2);
      IntStream.range(0, 3).forEach(i -> cluster.freeBytes.put(i, 5L << 20));

      cluster.recover(1, "recover --without m3,m4", List.of("m3", "m4"));

      cluster.awaitReady();
      cluster.assertAllServe(3_020);
    }
  }

  @Test
  void aLeaderWithABadBlockGivesWayInsteadOfOfferingItForEver() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      int leader = cluster.leader();
      cluster.get(leader).submit(Samples.reports(0, 2_000)).get();
      for (int other : List.of((leader + 1) % 5, (leader + 2) % 5)) {
        cluster.stop(other);
        cluster.wipe(other);
        cluster.start(other);
        cluster.awaitReady();
        // The first copy has made the leader write its tables.
        if (other == (leader + 1) % 5) {
          TestCluster.damage(cluster.dir(leader), file -> file.toString().endsWith(".sst"));
        }
      }
      cluster.await("the leader has a whole store again", () -> servesAll(cluster, 2_000));
    }
  }

  private static boolean servesAll(TestCluster cluster, int reports) {
    try {
      cluster.assertAllServe(reports);
      return true;
    } catch (RuntimeException notYet) {
      return false;
    }
  }

  @Test
  void aClaimOfRoomStandsForAsLongAsTheRoomLacks() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.stop(2);
      TestCluster.damage(cluster.dir(2), file -> file.toString().contains("MANIFEST"));
      cluster.freeBytes.put(2, 4L << 20);
      cluster.start(2);
      cluster.awaitProblem(2, "MB free for a copy of the database");
      assertThat(cluster.dir(2).resolve("damaged")).as("it goes before slices").isEmptyDirectory();

      long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(12);
      cluster.await(
          "it has asked again",
          () -> {
            assertThat(cluster.get(2).roomWanted()).isPositive();
            return System.nanoTime() - end > 0;
          });
    }
  }

  @Test
  void nobodyIsAdvisedOrAllowedToRecoverWithoutAMonitorThatRuns() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.get(0).askWhoRuns("m1"::equals);
      cluster.freeBytes.put(1, 0L);
      cluster.stop(2);

      cluster.awaitProblem(0, "not ready to take part: m1.");

      assertThat(cluster.get(0).view().health().problem()).doesNotContain("--without");
      assertThatThrownBy(() -> cluster.recover(0, List.of("m1", "m2")))
          .hasMessageContaining("m1 is up");
    }
  }

  @Test
  void aStartWaitsUntilTheNativeCodeFitsOnTheDiskThatWillHoldTheFolder() throws Exception {
    var megabytesFree = new ArrayDeque<>(List.of(0L, 10L, 30L));
    var limits =
        new LedgerSizes(
            1,
            disk -> {
              assertThat(disk).isEqualTo(dir);
              return megabytesFree.remove() << 20;
            },
            1);

    DiskRoom.awaitRoomToStart(dir.resolve("new/ledger"), limits);

    assertThat(megabytesFree).isEmpty();
  }

  @Test
  void onLowDisksReportsBecomeOneGapAndDeletingGivesSpaceBack() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      Ledger ledger = cluster.get(0);
      cluster.freeBytes.put(0, 70L << 20);
      cluster.await("a warning", () -> ledger.view().storage().lowMonitors().size() == 1);
      ledger.submit(Samples.reports(0, 2_000)).get();
      assertThat(ledger.view().reports()).as("one low disk costs nothing").isEqualTo(2_000);
      // Any deletion moves the reports from memory to compressed files, where most reports are.
      ledger.deleteReports(List.of("none")).get();
      cluster.await("a flush", () -> storeBytes(cluster.dir(0)) < 4 << 20);
      long before = storeBytes(cluster.dir(0));

      cluster.freeBytes.put(1, 10L << 20);
      cluster.await(
          "full",
          () ->
              String.valueOf(ledger.view().health().warning())
                  .contains("new reports become a gap, since"));
      assertThat(cluster.dir(0).resolve("spare")).exists();
      cluster.await("the spare file goes", () -> !Files.exists(cluster.dir(1).resolve("spare")));
      ledger.submit(Samples.reports(2_000, 2_010)).get();
      ledger.submit(Samples.reports(90_000, 90_001)).get();
      assertThat(ledger.archive().gapsAfter(0, 9))
          .map(StoredFindings.Change::value)
          .hasSize(2)
          .anyMatch(gap -> Samples.covers(gap, Samples.report(2_009)))
          .anyMatch(
              gap ->
                  Samples.covers(gap, Samples.report(2_000))
                      && Samples.covers(gap, Samples.report(90_000)));

      assertThat(
              ledger.deleteReports(IntStream.range(0, 3_000).mapToObj(Samples::id).toList()).get())
          .isEqualTo(2_000);
      long marks = 2_000 * 48;
      cluster.await("space is back", () -> storeBytes(cluster.dir(0)) < before / 50 + marks);
      cluster.freeBytes.clear();
      cluster.await("room", () -> ledger.view().storage().lowMonitors().isEmpty());
      ledger.submit(Samples.reports(5_000, 5_003)).get();
      for (int i = 0; i < 3; i++) {
        assertThat(TestCluster.allReports(cluster.get(i)))
            .map(change -> change.value().id())
            .containsExactly(Samples.id(5_000), Samples.id(5_001), Samples.id(5_002));
      }
    }
  }

  @Test
  void theSpareFileMakesRoomForWhatAStartUnpacks() throws Exception {
    Path spare = Files.createFile(dir.resolve("spare"));
    new DataFolder(dir, new LedgerSizes(32, disk -> 60L << 20, 1)).close();
    assertThat(spare).exists();
    new DataFolder(dir, new LedgerSizes(32, disk -> 8L << 20, 1)).close();
    assertThat(spare).doesNotExist();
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

      cluster.recover(0, List.of());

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
      assertThatThrownBy(() -> cluster.recover(0, List.of("m1", "m2")))
          .hasMessageContaining("first start empty monitors");
      cluster.start(3);
      cluster.awaitProblem(3, "no majority");

      cluster.recover(0, List.of("m1", "m2"));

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

      cluster.get(0).askWhoRuns("m2"::equals);
      cluster.stop(1);
      cluster.start(1);
      cluster.recover(0, "recover --without m2`", List.of("m2"));
      cluster.awaitReady(0, 1);
    }
  }

  @Test
  void anotherClusterAtAnOldAddressIsIgnored() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 5)).get();
      cluster.founders = List.of(9);
      cluster.start(9);
      cluster.awaitReady();
      cluster.stop(0, 1, 2);
      cluster.wipe(2);
      cluster.founders = List.of(0, 1, 2, 9);

      cluster.start(0, 1, 2);

      cluster.awaitReady();
      cluster.stop(9);
      cluster.assertAllServe(5);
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

  private static long storeBytes(Path monitor) {
    return Stream.of(Objects.requireNonNull(monitor.resolve("store-1").toFile().listFiles()))
        .mapToLong(File::length)
        .sum();
  }
}

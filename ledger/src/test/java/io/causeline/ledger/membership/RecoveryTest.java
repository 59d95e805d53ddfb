package io.causeline.ledger.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.NamedSet;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.Samples;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.report.Report;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Five monitors that come back with empty, old or damaged disks. */
@Timeout(150)
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
  @TempDir Path dir;

  @Test
  void monitorsThatAllLackTheirDataFoundNoClusterUnlessTheyAreToldTo() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      assertThat(cluster.get(0).allowFounding()).as("there is one already").isTrue();
      cluster.stop(0, 1, 2);
      for (int i = 0; i < 3; i++) {
        cluster.wipe(i);
      }
      cluster.founds = false;
      cluster.start(0, 1, 2);
      for (int i = 0; i < 3; i++) {
        cluster.awaitProblem(i, "monitors init");
      }

      assertThat(cluster.get(1).allowFounding()).isFalse();

      cluster.awaitReady();
    }
  }

  @Test
  void theLeaderAndAnotherReturnAtOnceWithAnEmptyAndADamagedDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      int leader = cluster.leader();
      int other = (leader + 1) % 5;
      int survivor = (leader + 2) % 5;
      cluster.get(leader).submit(Samples.reports(0, 50)).get();
      assertThat(cluster.get(survivor).archiveFromNow().report(Samples.id(49))).isPresent();
      cluster.stop(leader, other);
      cluster.get(survivor).submit(Samples.reports(50, 100)).get();
      cluster.wipe(leader);
      TestCluster.damage(cluster.dir(other), file -> true);

      cluster.startAll().assertAllServe(100);

      // The two are now needed for a majority.
      cluster.stop(survivor, (leader + 3) % 5);
      cluster.get(leader).submit(Samples.reports(100, 101)).get();
      cluster.awaitReady();
      cluster.assertAllServe(101);
    }
  }

  @Test
  void aMonitorThatIsALittleBehindKeepsItsDatabaseWhenAllRestart() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5)) {
      cluster.entriesKept = 4096;
      cluster.startAll().get(0).submit(Samples.reports(0, 10)).get();
      cluster.stop(4);
      try (Database database = databaseOf(cluster.dir(4))) {
        Database.Writing writing = database.write();
        writing.mark("~own");
        writing.commit();
      }
      cluster.get(0).submit(Samples.reports(10, 20)).get();
      cluster.stop(0, 1, 2, 3);

      cluster.startAll().assertAllServe(20);

      cluster.stop(4);
      try (Database database = databaseOf(cluster.dir(4))) {
        boolean kept = database.read(at -> at.has("~own"));
        assertThat(kept).isTrue();
      }
    }
  }

  @Test
  void ofSevenFoundersTwoDoNotVoteAndTakeTheVotesOfALostMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 7).startAll()) {
      assertThat(cluster.get(6).view().health().voters())
          .containsExactly("m0", "m1", "m2", "m3", "m4");
      cluster.get(6).submit(Samples.reports(0, 10)).get();
      cluster.assertAllServe(10);

      // These two are the voters that m5 and m6 follow at first.
      cluster.stop(Math.floorMod("m5".hashCode(), 5), Math.floorMod("m6".hashCode(), 5));
      cluster.get(5).submit(Samples.reports(10, 15)).get();
      cluster.get(6).submit(Samples.reports(15, 20)).get();
      cluster.startAll().assertAllServe(20);

      cluster.stop(0, 1, 2);
      cluster.awaitProblem(6, "there is no majority");
      assertThatThrownBy(() -> cluster.get(6).archive().groups())
          .isInstanceOf(UnavailableException.class);
      var held = cluster.get(6).submit(Samples.reports(20, 30));
      cluster.awaitProblem(3, "there is no majority");
      cluster.recover(3, List.of("m0", "m1", "m2"));
      held.get();
      cluster.awaitReady();
      cluster.assertAllServe(30);
      assertThat(cluster.get(3).view().health().voters()).hasSize(5).contains("m5", "m6");
    }
  }

  private static void assertWorksWithoutAVote(TestCluster cluster, int monitor) throws Exception {
    Ledger ledger = cluster.get(monitor);
    var rules = List.of(new StoredRules.Definition("even", "1"));
    assertThat(ledger.applyRules("text", rules).get().textOf(NamedSet.DEFAULT)).isEqualTo("text");
    int version = ledger.view().rules().set(NamedSet.DEFAULT).orElseThrow().version();
    assertThat(ledger.archive().versionsOf(NamedSet.DEFAULT, version))
        .map(SetVersion::text)
        .containsExactly("text");
    var webhook = new StoredWebhook("of-" + monitor, "http://127.0.0.1/" + monitor, null);
    ledger.addWebhook(webhook).get();
    assertThat(ledger.view().webhooks()).contains(webhook);
    int node = ledger.registerNode("run", "node", 0, 0).get().id();
    ledger.submit(Samples.findings(List.of(), List.of(Samples.keyedGap("g", 0, 3)))).get();
    // Together they are longer than any text that the JSON parser takes.
    Report[] suspects =
        IntStream.range(500, 580).mapToObj(it -> Samples.report(it, 1000)).toArray(Report[]::new);
    ledger.submit(Samples.findings(List.of(), List.of(Samples.gap("large", null, suspects)))).get();
    assertThatThrownBy(() -> ledger.switchRule("none", false).get())
        .hasMessageContaining("no rule");
    assertThat(ledger.view().rules().textOf(NamedSet.DEFAULT)).isEqualTo("text");
    assertThat(ledger.view().node(node)).isNotNull();

    List<Function<StoredFindings, Object>> reads =
        List.of(
            it -> it.report(Samples.id(3)),
            it -> it.report("none"),
            it -> it.gap("g"),
            it -> it.suspect(Samples.id(579)).orElseThrow(),
            it -> it.gapsAfter(0, 9),
            it -> it.changesAfter(8, 9),
            it -> it.search(ReportSearch.ALL, null, 4),
            StoredFindings::groups);
    for (Function<StoredFindings, Object> read : reads) {
      assertThat(read.apply(ledger.archive())).isEqualTo(read.apply(cluster.get(0).archive()));
    }
    assertThatThrownBy(() -> ledger.archive().search(ReportSearch.ALL, "2", 1))
        .isInstanceOf(RefusedException.class);
    assertThat(cluster.dir(monitor).resolve("store-1")).doesNotExist();
  }

  private static Database databaseOf(Path monitor) throws Exception {
    try (DataFolder folder = new DataFolder(monitor)) {
      return new Database(folder.store(), false);
    }
  }

  /** Ratis alone elects a leader among C, D and E here, and loses the last 101 entries. */
  @Test
  void anOldDiskAndTwoThatMissedTheWritesDoNotMakeAMajority() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 102)).get();
      cluster.stop(2);
      cluster.backUp(2);
      cluster.startAll().stop(3, 4);
      for (int i = 102; i < 203; i++) {
        var stored = cluster.get(0).submit(Samples.reports(i, i + 1));
        // A read hurries the entry along.
        assertThat(cluster.get(0).archive().report(Samples.id(i))).isPresent();
        stored.get();
      }
      cluster.stop(0, 1, 2);
      cluster.restore(2);
      cluster.wipe(1);

      cluster.start(2, 3, 4);
      cluster.awaitProblem(2, "waiting for m0, m1");
      var held = cluster.get(3).submit(Samples.reports(203, 204));
      cluster.start(1);
      cluster.awaitProblem(1, "recover --without m0`");
      Thread.sleep(2_500);
      assertThat(held).isNotDone();
      assertThatThrownBy(() -> cluster.get(2).archive().report(Samples.id(202)))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("no majority");
      assertThatThrownBy(() -> cluster.get(2).archiveFromNow().report(Samples.id(0)))
          .isInstanceOf(UnavailableException.class);

      cluster.startAll();
      held.get();
      cluster.assertAllServe(204);
    }
  }

  @Test
  void aMonitorThatHasJustStartedAdvisesNoRecovery() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      cluster.stop(0, 1, 2);
      long started = System.nanoTime();
      cluster.start(0);

      cluster.awaitProblem(0, "monitors recover");

      assertThat(Duration.ofNanos(System.nanoTime() - started))
          .isGreaterThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void survivorsOfALostMajorityRegroupWithThoseThatReturn() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      long clusterId = cluster.get(0).view().clusterId();
      cluster.get(0).submit(Samples.reports(0, 10)).get();
      int leader = cluster.leader();
      cluster.stop((leader + 1) % 5, (leader + 2) % 5, (leader + 3) % 5);
      var held = cluster.get(leader).submit(Samples.reports(10, 20));
      cluster.awaitProblem(leader, "there is no majority");
      assertThat(held).isNotDone();
      cluster.wipe((leader + 1) % 5);
      cluster.wipe((leader + 2) % 5);

      cluster.startAll();

      held.get();
      cluster.assertAllServe(20);
      assertThat(cluster.get(0).view().clusterId()).isEqualTo(clusterId);
    }
  }

  @Test
  void goingOnWithoutLostMonitorsTakesTheOperatorsWord() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      assertThatThrownBy(() -> cluster.recover(0, List.of("m1")))
          .hasMessageContaining("needs no recovery");
      int before = cluster.get(0).registerNode("run-a", "a", 0, 0).get().id();
      cluster.get(0).submit(Samples.reports(0, 10)).get();
      cluster.assertAllServe(10);
      cluster.stop(0, 1, 2, 3, 4);
      cluster.wipe(0);
      cluster.wipe(1);
      cluster.start(0, 1);
      cluster.awaitProblem(0, "a new cluster needs all of its monitors");
      cluster.start(2);
      cluster.awaitProblem(0, "recover --without m3,m4");
      assertThatThrownBy(() -> cluster.recover(0, List.of("m3")))
          .hasMessageContaining("start m4 first");
      assertThatThrownBy(() -> cluster.recover(0, List.of("m2", "m3", "m4")))
          .hasMessageContaining("m2 is up");

      cluster.recover(0, List.of("m3", "m4"));

      cluster.awaitReady();
      assertThat(cluster.get(0).view().health().voters()).hasSize(5);
      assertThat(cluster.get(0).registerNode("run-b", "b", 0, 0).get().id())
          .isGreaterThan(before + 1000);
      cluster.get(1).submit(Samples.reports(10, 20)).get();
      cluster.startAll().assertAllServe(20);
    }
  }

  @Test
  void monitorsAreAddedReplacedAndRemovedWhileItRuns() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 5).startAll()) {
      cluster.get(0).submit(Samples.reports(0, 10)).get();
      cluster.start(5);
      cluster.awaitProblem(5, "causeline monitors add m5");
      cluster.get(0).addMonitor(cluster.member(5)).get();
      cluster.awaitReady();
      Ledger sixth = cluster.get(5);
      assertThat(sixth.view().health().voters()).hasSize(5).doesNotContain("m5");
      assertWorksWithoutAVote(cluster, 5);

      int leader = cluster.leader();
      sixth.replaceMonitor("m" + leader, cluster.member(6)).get();
      cluster.start(6);
      cluster.awaitProblem(leader, "not one of the cluster's");
      cluster.stop(leader);
      cluster.awaitReady();
      assertThat(cluster.get(6).view().members()).hasSize(6).doesNotContain(cluster.member(leader));
      assertThat(cluster.get(6).view().health().voters())
          .hasSize(5)
          .contains("m6")
          .doesNotContain("m5");

      for (int step = 1; step <= 2; step++) {
        int gone = (leader + step) % 5;
        sixth.removeMonitor("m" + gone).get();
        cluster.awaitProblem(gone, "not one of the cluster's");
        cluster.stop(gone);
        cluster.await(
            "the sixth takes the free vote", () -> sixth.view().health().voters().contains("m5"));
      }
      assertThatThrownBy(() -> cluster.get(6).removeMonitor("m6").get())
          .hasMessageContaining("only two disks");
      cluster.get(6).submit(Samples.reports(10, 20)).get();
      cluster.awaitReady();
      cluster.assertAllServe(20);
      assertThat(cluster.get(6).view().health().warning()).contains("with 4 monitors");
    }
  }
}

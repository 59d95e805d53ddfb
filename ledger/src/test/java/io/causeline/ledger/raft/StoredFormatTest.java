package io.causeline.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Format;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.NamedSet;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.Samples;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.TestCluster;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.wire.Release;
import java.math.BigDecimal;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data folder kept from format 1 must open in every later release. */
@Timeout(90)
class StoredFormatTest {
  private static final Path KEPT = Path.of("src/test/resources/format-1.zip");

  /** From format 4 on, a folder that has lost this counts as a backup. */
  private static final String MARK_OUTSIDE = "applied-by-m0";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format-1.zip",
        "format-2.zip",
        "format-3.zip",
        "format-4.zip",
        "format-5.zip",
        "format-6.zip",
        "format-7.zip",
        "format-8.zip",
        "format-9.zip",
        "format-10.zip",
        "format-11.zip",
        "format-12.zip",
        "format-13.zip"
      })
  void keptDataOpensWithWhatOnlyItsLogHolds(String kept) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1);
        var zip = FileSystems.newFileSystem(KEPT.resolveSibling(kept))) {
      TestCluster.copy(zip.getPath("m0"), cluster.dir(0));
      if (Files.exists(zip.getPath(MARK_OUTSIDE))) {
        Files.copy(zip.getPath(MARK_OUTSIDE), dir.resolve(MARK_OUTSIDE));
      }

      Ledger ledger = cluster.startAll().get(0);

      cluster.assertAllServe(4);
      Report stored = ledger.archive().report(Samples.id(1)).orElseThrow();
      assertThat(stored.events()).isEqualTo(Samples.report(1).events());
      assertThat(
              ledger
                  .archive()
                  .search(new ReportSearch("odd", "1", "Dock/D-1", null, null, null), null, 9)
                  .reports())
          .containsExactly(stored);
      assertThat(ledger.archive().groups())
          .extracting(StoredFindings.Group::count)
          .containsExactly(2L, 2L);
      assertThat(ledger.archive().gap("g")).contains(Samples.gap("g", null, Samples.report(8)));
      assertThat(ledger.archive().suspect(Samples.id(8))).contains(Samples.report(8));
      assertThat(ledger.archive().gap("k")).contains(Samples.keyedGap("k", 0, 3));
      View view = ledger.view();
      assertThat(view.roster())
          .extracting(NodeState::status)
          .containsOnly(NodeState.Status.SILENT)
          .hasSize(2);
      assertThat(view.rules().version()).isEqualTo(4);
      assertThat(view.nodesOff()).isEqualTo(Set.of("n0", "n1"));
      assertThat(view.openSince()).isEqualTo(OpenSince.of("r1", 7, 6));
      assertThat(view.fleetOff()).isTrue();
      assertThat(view.cursors()).containsEntry("hook", 1L);
      assertRulesAreTheDefaultSet(ledger, /* hasHistory= */ !kept.matches("format-[1-5].zip"));

      assertThat(ledger.archive().audit(null, Long.MAX_VALUE, 9)).isEmpty();
      long seen = ledger.latestChange();
      ledger.changes(new Basis(1, seen, seen), Author.MONITORS).applyRules("next", List.of()).get();
      assertThat(ledger.archive().audit(null, Long.MAX_VALUE, 9))
          .extracting(AuditEntry::number, AuditEntry::action)
          .containsExactly(tuple(1L, "rules apply"));
      assertThat(ledger.archive().versionsOf(NamedSet.DEFAULT, 0))
          .extracting(SetVersion::by)
          .containsExactly(null, null, Author.MONITORS.name());
    }
  }

  /** The first version is in the store, and the second only in the log. */
  private static void assertRulesAreTheDefaultSet(Ledger ledger, boolean hasHistory) {
    StoredRules rules = ledger.view().rules();
    assertThat(rules.texts()).isEqualTo(Map.of(NamedSet.DEFAULT, "rules 1"));
    assertThat(rules.rulesOf(NamedSet.DEFAULT)).containsExactly("r1");
    List<SetVersion> history = ledger.archive().versionsOf(NamedSet.DEFAULT, 2);
    assertThat(history)
        .extracting(SetVersion::version, SetVersion::rules, SetVersion::text)
        .containsExactly(
            hasHistory ? tuple(1, List.of("r0"), null) : tuple(2, List.of("r0"), "rules 0"),
            tuple(3, List.of("r1"), null));
  }

  /** Release 0.1.0 stopped for good at report 1 of this folder, which only its log holds. */
  @Test
  void aLedgerThatAWideNumberStoppedOpensWithItsReports() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1);
        var zip = FileSystems.newFileSystem(KEPT.resolveSibling("format-1-stopped.zip"))) {
      TestCluster.copy(zip.getPath("m0"), cluster.dir(0));
      cluster.startAll().assertAllServe(2);
      assertThat(cluster.get(0).archive().report(Samples.id(1)).orElseThrow().bindings())
          .containsEntry("s", new BigDecimal("9223372036854775808"));
      assertThat(cluster.dir(0).resolve("format-15")).as("so earlier releases refuse it").exists();
    }
  }

  @Test
  void aMonitorOfAnotherFormatIsRefusedByName() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll();
        PeerCalls later = new PeerCalls(null, Format.CURRENT + 1)) {
      assertThatThrownBy(
              () ->
                  later
                      .call(
                          cluster.member(0).ledgerAddress(),
                          PeerCalls.Call.OFFER,
                          PeerCalls.NOTHING)
                      .get())
          .satisfies(
              e ->
                  assertThat(FormatCheck.mismatch("m0", e))
                      .contains("m0 runs release " + Release.NAME + " with ledger format 15"));
    }
  }

  @Test
  void aNewerFormatIsRefusedByName() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1)) {
      Files.writeString(Files.createDirectories(cluster.dir(0)).resolve("format-16"), "9.9");
      assertThatThrownBy(() -> cluster.start(0))
          .hasMessageContaining("has stored format 16, from release 9.9");
    }
  }

  /**
   * Keeps a folder of the present format. Its store has the first round, and only its log the
   * second.
   */
  @Test
  @EnabledIfSystemProperty(named = "keepFormat", matches = "true")
  void keep() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll();
        var zip =
            FileSystems.newFileSystem(
                KEPT.resolveSibling("format-" + Format.CURRENT + ".zip"), Map.of("create", true))) {
      writeEveryCommand(cluster.get(0), 0);
      cluster.stop(0);
      cluster.startAll();
      Path store = cluster.dir(0).resolve("store-2");
      TestCluster.copy(store, dir.resolve("earlier"));
      writeEveryCommand(cluster.get(0), 1);
      cluster.stop(0);
      FileUtils.deleteFully(store);
      TestCluster.copy(dir.resolve("earlier"), store);
      FileUtils.deleteFully(cluster.dir(0).resolve("scratch"));
      for (Path file : DataFolder.list(store)) {
        if (file.getFileName().toString().startsWith("LOG")) {
          Files.delete(file);
        }
      }
      TestCluster.copy(cluster.dir(0), zip.getPath("m0"));
      Files.copy(dir.resolve(MARK_OUTSIDE), zip.getPath(MARK_OUTSIDE));
    }
  }

  private static void writeEveryCommand(Ledger ledger, int round) throws Exception {
    ledger
        .applyRules("rules " + round, List.of(new StoredRules.Definition("r" + round, "f")))
        .get();
    ledger.switchRule("r" + round, false).get();
    int node = ledger.registerNode("run" + round, "n" + round, 0, 0).get().id();
    ledger.setNodeStatus(node, NodeState.Status.SILENT, 1).get();
    ledger.switchNode("n" + round, false).get();
    ledger.switchFleet(round == 0).get();
    ledger.advanceCursor("hook", round).get();
    ledger.addMonitor(TestCluster.member(9, 1)).get();
    ledger.removeMonitor("m9").get();
    ledger
        .submit(
            new Findings(
                Samples.reports(2 * round, 2 * round + 2).reports(),
                List.of(
                    Samples.gap("g", null, Samples.report(8), Samples.report(9)),
                    Samples.keyedGap("k", round, round + 2)),
                List.of(Samples.id(9)),
                Map.of(0, 1L),
                Map.of(),
                OpenSince.of("r" + round, 7, 5 + round)))
        .get();
    ledger.submit(Samples.reports(20 + round, 21 + round)).get();
    ledger.deleteReports(List.of(Samples.id(20 + round))).get();
  }
}

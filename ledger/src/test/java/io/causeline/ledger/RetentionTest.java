package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.report.Cause;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Times;
import io.causeline.wire.Keys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class RetentionTest {
  private static final long HOUR_SECONDS = 3_600;
  private static final long START = Times.micros(Samples.START);

  @TempDir Path dir;

  private final AtomicLong now = new AtomicLong(START);

  @Test
  void theOldestReportsGoBySizeAndThenByAge() throws Exception {
    try (TestCluster cluster = start()) {
      Ledger ledger = cluster.get(0);
      ledger.submit(Samples.reports(0, 2_000)).get();
      assertThatThrownBy(() -> ledger.retain(new Retention(5, 0, 0, 0)).get())
          .hasMessageContaining("from one hour");

      ledger.retain(new Retention(HOUR_SECONDS, 1 << 20, 0, 0)).get();
      cluster.await("the size holds", () -> ledger.view().storage().reportBytes() <= 1 << 20);
      int kept = (int) ledger.view().reports();
      assertThat(ledger.view().storage().reportBytes()).isGreaterThan((1 << 20) - 5_000);
      assertThat(ledger.archive().report(Samples.id(2_000 - kept))).isPresent();
      assertThat(ledger.archive().report(Samples.id(1_999 - kept))).isEmpty();

      // Report N was settled N milliseconds after the start.
      passTo(ledger, START + HOUR_SECONDS * 1_000_000 + 1_989_500);
      cluster.await("the age holds", () -> ledger.view().reports() == 10);
      assertThat(ledger.archive().groups())
          .map(StoredFindings.Group::count)
          .containsExactly(5L, 5L);
      ledger.deleteReports(IntStream.range(1_990, 2_000).mapToObj(Samples::id).toList()).get();
      assertThat(ledger.view().storage().reportBytes()).isZero();
    }
  }

  @Test
  void aRestoredLimitWaitsUntilItIsSetAgainOrADiskIsLow() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3)) {
      cluster.clock = now::get;
      cluster.startAll();
      cluster.get(0).submit(Samples.reports(0, 2_000)).get();
      cluster.get(0).retain(new Retention(HOUR_SECONDS, 1 << 20, 0, 0)).get();
      cluster.await("it is kept", () -> cluster.get(0).view().storage().reportBytes() <= 1 << 20);
      long kept = cluster.get(0).view().reports();
      cluster.close();
      cluster.wipe(1);
      cluster.wipe(2);
      now.set(START + 2 * HOUR_SECONDS * 1_000_000);
      cluster.start(0, 1, 2);
      cluster.recover(0, "may have been lost");
      cluster.awaitReady();
      Ledger ledger = cluster.get(0);

      ledger.submit(Samples.reports(2_000, 2_100)).get();
      // The leader looks every second or so. A slow one only makes this check weaker.
      Thread.sleep(3_000);
      assertThat(ledger.view().reports()).isEqualTo(kept + 100);

      cluster.freeBytes.put(1, 70L << 20);
      cluster.await("some go", () -> ledger.view().reports() < kept + 100);
      assertThat(ledger.view().reports()).isGreaterThan(kept - 100);

      long seen = ledger.latestChange();
      ledger
          .changes(new Basis(1, seen, seen), Author.MONITORS)
          .retain(new Retention(HOUR_SECONDS, 0, 0, 0))
          .get();
      cluster.await("the age holds", () -> ledger.view().reports() == 0);
    }
  }

  @Test
  void aNewGapForOldTriggersStaysForTheWholeAge() throws Exception {
    try (TestCluster cluster = start()) {
      Ledger ledger = cluster.get(0);
      ledger.submit(Samples.findings(List.of(), List.of(Samples.gap("old", Samples.START)))).get();
      passTo(ledger, START + 2 * HOUR_SECONDS * 1_000_000);
      ledger.submit(Samples.findings(List.of(), List.of(Samples.gap("new", Samples.START)))).get();

      ledger.retain(new Retention(0, 0, HOUR_SECONDS, 0)).get();

      cluster.await("a gap goes", () -> ledger.archive().gap("old").isEmpty());
      assertThat(ledger.archive().gap("new")).isPresent();
    }
  }

  @Test
  void aGapThatEndsInTheFutureKeepsNoOther() throws Exception {
    try (TestCluster cluster = start()) {
      Ledger ledger = cluster.get(0);
      var lasting = Samples.gap("lasting", Samples.START.plusSeconds(100 * HOUR_SECONDS));
      var old = Samples.gap("old", Samples.START);
      ledger.submit(Samples.findings(List.of(), List.of(lasting, old))).get();
      passTo(ledger, START + 2 * HOUR_SECONDS * 1_000_000);

      ledger.retain(new Retention(0, 0, HOUR_SECONDS, 0)).get();

      cluster.await("a gap goes", () -> ledger.archive().gap("old").isEmpty());
      assertThat(ledger.archive().gap("lasting")).isPresent();
    }
  }

  @Test
  void onlyGapsAndNodesThatHaveEndedGo() throws Exception {
    try (TestCluster cluster = start()) {
      Ledger ledger = cluster.get(0);
      end(ledger, "goneBeforeTheRules", Status.GONE);
      now.addAndGet(1_000);
      ledger.applyRules("", List.of(new StoredRules.Definition("even", ""))).get();
      now.addAndGet(1_000);
      end(ledger, "gone", Status.GONE);
      end(ledger, "silent", Status.SILENT);
      end(ledger, "exited", Status.EXITED);
      var open = Samples.gap("open", null, Samples.report(1));
      var old =
          Samples.gap(
              "old", Samples.START, Samples.report(1), Samples.report(2), Samples.report(9));
      var recent = Samples.gap("recent", Samples.START.plusSeconds(HOUR_SECONDS));
      ledger.submit(Samples.findings(List.of(), List.of(open, old))).get();
      List<String> cleared = List.of(Samples.id(9));
      ledger.submit(new Findings(List.of(), List.of(), cleared, Map.of(), Map.of())).get();
      ledger.submit(Samples.findings(List.of(), List.of(recent))).get();
      ledger.retain(new Retention(0, 0, HOUR_SECONDS, HOUR_SECONDS)).get();

      passTo(ledger, START + (HOUR_SECONDS + 1) * 1_000_000);
      // The leap in time is an outage, which adds a gap. So does checking, which never moves.
      cluster.await("a gap goes", () -> ledger.view().gaps() == 4);
      assertThat(ledger.archive().gapsAfter(0, 9))
          .map(StoredFindings.Change::value)
          .filteredOn(gap -> gap.cause() != Cause.BEHIND)
          .startsWith(open, recent)
          .hasSize(3)
          .last()
          .matches(gap -> gap.id().startsWith("unheard-"));
      assertThat(ledger.view().roster()).map(NodeState::name).containsExactly("gone", "silent");
      assertThat(ledger.view().nodeByRun()).containsOnlyKeys("gone", "silent");
      assertThat(ledger.registerNode("new", "new", 0, 0).get().id()).isEqualTo(5);

      // The deleted gap's suspects no longer lead to it.
      assertThat(ledger.archive().suspects(ReportSearch.ALL, null, 9).reports())
          .containsExactly(Samples.report(1));
      assertThat(ledger.archive().jsonAfter(0, 9, Set.of(StoredFindings.Written.Kind.SUSPECT)))
          .hasSize(1);
      ledger.submit(Samples.reports(1, 3)).get();
      assertThat(ledger.view().reports()).isEqualTo(2);
      assertThat(ledger.archive().gap("open")).contains(Samples.gap("open", null));
    }
  }

  private TestCluster start() throws Exception {
    TestCluster cluster = new TestCluster(dir, 1);
    cluster.clock = now::get;
    return cluster.startAll();
  }

  private void end(Ledger ledger, String name, Status status) throws Exception {
    ledger.setNodeStatus(ledger.registerNode(name, name, 0, 0).get().id(), status, now.get()).get();
  }

  private void passTo(Ledger ledger, long time) throws Exception {
    now.set(time);
    Map<Integer, Long> through =
        IntStream.range(0, Keys.PARTITIONS).boxed().collect(Collectors.toMap(it -> it, it -> time));
    ledger.submit(new Findings(List.of(), List.of(), List.of(), through, Map.of())).get();
  }
}

package io.causeline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.Versions;
import io.causeline.report.Findings;
import io.causeline.report.HeldTrigger;
import io.causeline.report.Json;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.ServiceVersion;
import io.causeline.report.Times;
import io.causeline.wire.Deploy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests share one ledger. Each has a rule, a service and report ids of its own. */
class VersionsTest {
  private static final String CLAUSE = "fingerprint";

  @TempDir static Path dir;
  private static TestMonitor monitor;

  @BeforeAll
  static void start() throws Exception {
    monitor = new TestMonitor(dir);
  }

  @AfterAll
  static void stop() {
    monitor.close();
  }

  @Test
  void onlyAVersionWhoseTriggersOfThisClauseHeldIsCleared() {
    for (String version : List.of("1", "2", "3", "4")) {
      monitor.ledger().registerNode(version, version, 0, 0, null, new Deploy("a", version)).join();
    }
    monitor.store(List.of(report(1, "a", "2", "2"), report(2, "a", "2", "2")));
    held("a", CLAUSE, "1", 0);
    held("a", CLAUSE, "2", 0);
    held("a", "another clause", "3", 0);

    assertThat(versions(1).text())
        .containsExactly("a: on 2 (all 2); not on 1, where triggers held; not known for 3, 4");
  }

  @Test
  void aFlowThroughBothVersionsNamesTheOneWithEveryFork() {
    monitor.store(List.of(report(11, "b", "1", "2"), report(12, "b", "2", "2")));

    assertThat(versions(11).text())
        .singleElement()
        .asString()
        .contains("2 (all 2, every fork)", "1 (1 of 2)");
  }

  @Test
  void aDeletionClearsNoVersion() {
    monitor.store(
        List.of(report(21, "c", "1", "1"), report(22, "c", "2", "2"), report(23, "c", "2", "2")));
    held("c", CLAUSE, "1", 20);
    monitor.ledger().deleteReports(List.of(Samples.id(21), Samples.id(22))).join();

    assertThat(versions(23).text()).containsExactly("c: on 2");
    assertThat(versions(23).deploys().get(0).first()).isEqualTo(Samples.START.plusSeconds(22));
    held("c", CLAUSE, "1", 30);
    assertThat(versions(23).text()).containsExactly("c: on 2; not on 1, where triggers held");
  }

  @Test
  void aReportWithNoVersionClearsNone() {
    monitor.store(List.of(report(31, "d", null, null), report(32, "d", "2", "2")));
    held("d", CLAUSE, "1", 0);

    assertThat(versions(31).text()).containsExactly("d: on 2 (1 of 2)");
  }

  @Test
  void aVersionOnWhichTheClauseBreaksInAnotherShapeIsNotCleared() {
    Report other = report(41, "e", "1", "1");
    monitor.store(List.of(other.withChain(true, List.of(), other.events(), other.links())));
    monitor.store(List.of(report(42, "e", "2", "2")));
    held("e", CLAUSE, "1", 0);

    assertThat(versions(42).text())
        .containsExactly("e: on 2; the clause breaks in other ways on 1");
  }

  @Test
  void aReportThatGrowsIntoAnotherGroupTakesItsVersionsAlong() {
    Report grown = report(-52, "f", "2", "2");
    for (Report whole : List.of(report(-51, "f", "1", "1"), grown)) {
      monitor.store(List.of(whole.withChain(true, List.of(), whole.events(), whole.links())));
    }
    monitor.store(List.of(grown));

    assertThat(versions(-51).text())
        .containsExactly("f: on 1; the clause breaks in other ways on 2");
    assertThat(versions(-52).text())
        .containsExactly("f: on 2; the clause breaks in other ways on 1");
  }

  /** Its rule has its service's name. */
  private static Report report(
      int number, String service, @Nullable String ofTrigger, @Nullable String ofFork) {
    Report plain = Samples.report(number, service, "D-1");
    var events =
        plain.events().stream()
            .map(it -> it.deployedAs(service, it.node().equals("node-b") ? ofTrigger : ofFork))
            .toList();
    ObjectNode json =
        Json.MAPPER.valueToTree(plain.withChain(true, plain.matches(), events, plain.links()));
    return Json.MAPPER.convertValue(json.put("clauseFingerprint", CLAUSE), Report.class);
  }

  private static void held(String service, String clause, String version, int second) {
    long at = Times.micros(Samples.START.plusSeconds(second));
    var held = List.of(new HeldTrigger(service, clause, new ServiceVersion(service, version), at));
    var findings =
        new Findings(
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            OpenSince.UNKNOWN,
            Map.of(),
            List.of(),
            held,
            Map.of());
    monitor.ledger().submit(findings).join();
  }

  private static Versions versions(int report) {
    return requireNonNull(
        monitor.ledger().archive().groupOf(Samples.id(report)).orElseThrow().versions());
  }
}

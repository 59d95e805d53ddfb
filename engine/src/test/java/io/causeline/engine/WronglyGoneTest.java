package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WronglyGoneTest {
  private final Scene scene =
      new Scene(
          """
          rule paid {
            when Dock sends Release(shipment: s)
            must be preceded by Payment sends Ack(shipment: s) within 3s
          }
          """);

  WronglyGoneTest() throws RuleException {}

  /** The monitors have the same records as if it had died at the operator's word. */
  @Test
  void aReportThatANodeWhichOnlyReceivesCouldUndoNamesThatAssumption() throws RuleException {
    assertThat(reportsBesideANodeThatOnlyReceives())
        .allMatch(Report::pages)
        .map(Report::assumptions)
        .containsExactly(List.of(), List.of(Report.NODES_GONE));
  }

  @Test
  @ExpectedToFail(value = "gale-1-false-report", withExceptions = AssertionError.class)
  void anEventOnANodeThatOnlyReceivesIsNotReportedAsMissing() throws RuleException {
    assertThat(reportsBesideANodeThatOnlyReceives()).hasSize(1);
  }

  /** Only the first release is never received. */
  private static List<Report> reportsBesideANodeThatOnlyReceives() throws RuleException {
    Scene flow =
        new Scene(
            "rule r { when Dock sends Release(shipment: s)"
                + " must be followed by Truck receives Release(shipment: s) within 3s }");
    flow.pass(ofSeconds(5));
    flow.east.start("Dock", 2).wakes().sends(new Release(6));
    flow.pass(ofSeconds(5));
    flow.west.fallsSilent();
    flow.pass(ofSeconds(6));
    flow.west.becomes(Status.GONE);
    flow.pass(ofSeconds(10));
    flow.west.start("Truck", 1).receives(flow.east.start("Dock", 1).wakes().sends(new Release(7)));
    flow.pass(ofSeconds(10));
    return flow.reports();
  }

  @Test
  void itsMessagesEveryFewSecondsAreOneGap() {
    scene.pass(ofSeconds(5));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    scene.west.becomes(Status.GONE);
    for (int number = 0; number < 5; number++) {
      scene.pass(ofSeconds(3));
      scene.east.start("Dock", number).receives(scene.west.thread("gossip").sends("alive"));
    }
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps()).filteredOn(gap -> gap.reason().contains("declared gone")).hasSize(1);
  }

  @Test
  void aMessageThatANodeSentAfterItsEndShowsThatItsRecordsAreLost() {
    scene.pass(ofSeconds(5));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(10));
    var dock = scene.east.start("Dock", 1);
    dock.receives(scene.west.start("Payment", 7).wakes().sends(new Ack(7))).sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(10));
    dock.wakes().sends(new Release(8));
    scene.pass(ofSeconds(5));

    assertThat(Freight.shipments(scene.reports())).containsExactly(8L);
    assertThat(scene.isUnderGap("paid", 7, released)).isTrue();
  }
}

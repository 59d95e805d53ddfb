package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Node;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that did arrive are checked late, whatever other node is silent or gone. */
class LateDespiteSilenceTest {
  private final Scene scene = new Scene("rule r { never any sends Release(shipment: s) }");

  LateDespiteSilenceTest() throws RuleException {}

  @Test
  void whatAKilledNodesSpoolDelivers() {
    breakRuleUnheard(scene.west, 1, 9);
    scene.west.sendsItsSpool();
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(20));
    assertThat(scene.reports()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void aReturningNodeWhileAnotherStaysSilentAndThenThatOne(int secondsBetween) {
    Node job = scene.join("job");
    breakRuleUnheard(job, 1, secondsBetween);
    breakRuleUnheard(scene.west, 2, 7);
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(20));
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.reason().equals("west fell silent"))
        .isNotEmpty()
        .noneMatch(gap -> gap.checkedLate().isEmpty());

    scene.checkpoint(true);
    scene.restartMonitors();
    job.becomes(Status.LIVE);
    scene.pass(ofSeconds(20));
    assertThat(scene.reports()).hasSize(2);
  }

  @Test
  void timeThatWasPutAsideWhileANodeIsSilent() {
    scene.pass(ofSeconds(2));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(30));
    scene.fromOutside(new Release(1));
    scene.skip(ofSeconds(3));
    scene.pass(ofSeconds(20));
    assertThat(scene.reports()).hasSize(1);
  }

  private void breakRuleUnheard(Node node, long shipment, int seconds) {
    scene.pass(ofSeconds(2));
    node.fallsSilent();
    node.thread("main").sends(new Release(shipment));
    scene.pass(ofSeconds(seconds));
  }
}

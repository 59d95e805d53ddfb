package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Node;
import io.causeline.report.Gap;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import java.time.Instant;
import java.util.List;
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

  /** The late pass waits at the second silence, and the first pass goes on to the deadline. */
  @Test
  void aFlowThatTheLatePassHasFoundCorrectBecomesNoSuspect() throws RuleException {
    var own =
        new Scene(
            "rule r { when Dock sends Release(shipment: s) must be followed by any sends Ack(shipment: s) within 9s }");
    Node job = own.join("job");
    own.pass(ofSeconds(1));
    own.west.fallsSilent();
    own.pass(ofSeconds(1));
    var release = own.east.start("Dock", 1).wakes().sends(new Release(1));
    own.west.start("Gate", 1).receives(release).sends(new Ack(1));
    own.pass(ofSeconds(2));
    job.fallsSilent();
    own.pass(ofSeconds(1));
    own.west.becomes(Status.LIVE);
    own.pass(ofSeconds(9));
    job.becomes(Status.LIVE);
    own.pass(ofSeconds(10));

    assertThat(own.counts("r").held()).isOne();
    assertThat(own.suspects()).isEmpty();
  }

  @Test
  void aSilenceIsCheckedLateThoughAnotherNodeWasKilledInIt() {
    Node job = scene.join("job");
    breakRuleUnheard(scene.west, 1, 2);
    job.isKilledAndShipped(ofSeconds(2), () -> {});
    scene.pass(ofSeconds(3));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(20));

    assertThat(scene.gaps()).isNotEmpty().noneMatch(gap -> gap.checkedLate().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKillWhileCheckingIsBehindLeavesOnlyItsOwnGapUnchecked(boolean shipped)
      throws RuleException {
    Scene behind = new Scene("rule r { never Payment fails }");
    behind.pass(ofSeconds(2));
    behind.judgesNothing = true;
    behind.pass(ofSeconds(2));
    Instant lost = behind.now().plusSeconds(1);
    if (shipped) {
      behind.west.isKilledAndShipped(ofSeconds(2), () -> {});
    } else {
      behind.west.delayed = true;
      behind.pass(ofSeconds(2));
      behind.west.becomes(Status.GONE);
    }
    behind.fallBehind(ofSeconds(10));
    behind.pass(ofMillis(100));
    behind.showCheckedThrough();
    behind.pass(ofSeconds(20));

    assertThat(behind.gaps())
        .filteredOn(gap -> gap.checkedLate().isEmpty())
        .filteredOn(
            gap -> gap.from().isBefore(lost) && (gap.to() == null || gap.to().isAfter(lost)))
        .map(Gap::nodes)
        .containsExactly(List.of("west"));
  }

  @Test
  void aBacklogWhileANodeIsSilent() {
    scene.pass(ofSeconds(2));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(30));
    scene.fromOutside(new Release(1));
    scene.fallBehind(ofSeconds(3));
    scene.pass(ofSeconds(20));
    assertThat(scene.reports()).hasSize(1);
  }

  @ParameterizedTest(name = "{0} s before the node returns")
  @ValueSource(ints = {0, 3})
  void anEditFlagsTheMatchesThatAreOpenAndNoneThatHeldSinceTheCopy(int seconds)
      throws RuleException {
    String rule =
        "rule r { when Dock sends Release(shipment: s) must be followed by Dock sends Confirm(shipment: s) within 1h }";
    Scene edited = new Scene(rule);
    Scene.Entity dock = edited.east.start("Dock", 1);
    dock.wakes().sends(new Release(1));
    dock.sends(new Release(2));
    Instant released = edited.now();
    edited.pass(ofSeconds(1));
    edited.west.fallsSilent();
    edited.pass(ofSeconds(1));
    dock.wakes().sends(new Freight.Confirm(1));
    edited.pass(ofSeconds(25));
    edited.apply(rule.replace("1h", "2h"));
    edited.pass(ofSeconds(seconds));
    edited.west.becomes(Status.LIVE);
    edited.pass(ofSeconds(20));

    assertThat(edited.isUnderGap(edited.east, "r", 1, released)).isFalse();
    assertThat(edited.isUnderGap(edited.east, "r", 2, released)).isTrue();
  }

  @Test
  void aShortSilenceOutlivesTheCopyOfALongOne() {
    silenceAcrossTheExpiryOfAnother(() -> {});
  }

  /** ordeal-3-takeover. */
  @Test
  void soItDoesThroughATakeover() {
    silenceAcrossTheExpiryOfAnother(
        () -> {
          scene.checkpoint(true);
          scene.restartMonitors();
        });
  }

  /** The log keeps 300 s. */
  private void silenceAcrossTheExpiryOfAnother(Runnable meanwhile) {
    breakRuleUnheard(scene.join("yard"), 1, 230);
    breakRuleUnheard(scene.west, 2, 20);
    breakRuleUnheard(scene.east, 3, 7);
    scene.east.becomes(Status.LIVE);
    scene.pass(ofSeconds(10));
    meanwhile.run();
    scene.pass(ofSeconds(60));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(20));

    assertThat(scene.reports()).map(it -> it.bindings().get("s")).containsExactly(3L, 2L);
  }

  private void breakRuleUnheard(Node node, long shipment, int seconds) {
    scene.pass(ofSeconds(2));
    node.fallsSilent();
    node.thread("main").sends(new Release(shipment));
    scene.pass(ofSeconds(seconds));
  }
}

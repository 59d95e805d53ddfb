package io.causeline.engine;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.Gap;
import io.causeline.report.NodeState.Status;
import io.causeline.rules.RuleException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A timer or a future brings one past into step after step, long after that has stopped growing.
 */
@SuppressWarnings("NullAway.Init") // Each test begins with begin().
class DatedPastTest {
  private static final String RULES =
      """
      rule preceded { when Dock sends Release(shipment: s)
        must be preceded by Payment sends Ack(shipment: s) within %1$s }
      rule caused { when Dock sends Release(shipment: s)
        must be caused by Payment sends Ack(shipment: s) within %1$s }
      rule followed { when Payment sends Ack(shipment: s)
        must be followed by Dock sends Release(shipment: s) within %1$s }
      """;

  private Scene scene;
  private Scene.Entity dock;

  @Test
  void anUnknownPastTouchesNoWindowThatBeginsAfterItsDate() throws RuleException {
    begin("3s");
    Sent kept = scene.unknownNow(BuiltIn.TIMER);
    scene.pass(ofSeconds(4));
    assertAllReported(kept, ofSeconds(1));
  }

  @Test
  void itMayHoldWhatHappenedByItsDate() throws RuleException {
    begin("3s");
    ack();
    Sent kept = scene.unknownNow(BuiltIn.TIMER);
    scene.pass(ofSeconds(2));
    releaseAfter(kept);
    assertThat(scene.reports()).isEmpty();
  }

  @Test
  void whatIsSentWhileNothingIsRecordedIsDatedWhenRecordingResumes() throws RuleException {
    begin("3s");
    scene.east.isSwitched(true);
    Sent kept = scene.east.thread("main").sends(BuiltIn.TIMER);
    scene.pass(ofSeconds(2));
    scene.east.isSwitched(false);
    scene.pass(ofSeconds(10));
    assertAllReported(kept, ofSeconds(1));
  }

  @Test
  void soItMayHoldWhatAnotherNodeDidMeanwhile() throws RuleException {
    begin("30s");
    scene.east.isSwitched(true);
    scene.pass(ofSeconds(2));
    Sent ack = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    Sent kept = scene.east.start("Shipment", 7).receives(ack).sends(BuiltIn.TIMER);
    scene.east.isSwitched(false);
    scene.pass(ofSeconds(10));
    releaseAfter(kept);
    scene.pass(ofSeconds(30));
    assertThat(scene.reports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldSendOfAnEndedNodeDoesNotShowThatItRunsOn(boolean wasShipped) throws RuleException {
    begin("3s");
    Sent kept = scene.west.thread("office").sends(BuiltIn.COMPLETION);
    scene.pass(ofSeconds(wasShipped ? 1 : 0));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(30));
    assertAllReported(kept, ofSeconds(1));
    assertThat(scene.gaps()).map(Gap::reason).noneMatch(it -> it.contains("ran on"));
  }

  @Test
  void aSendFromAfterItsEndStillDoesHoweverLateItIsReceived() throws RuleException {
    begin("30s");
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(40));
    Sent stashed = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    scene.pass(ofSeconds(20));
    Instant released = releaseAfter(stashed);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("preceded", 7, released)).isTrue();
  }

  @Test
  void anOrderMayPassANodeThatRanOnAfterItsEnd() throws RuleException {
    begin("30s");
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    scene.west.becomes(Status.GONE);
    scene.pass(ofSeconds(40));
    releaseAfter(scene.west.start("Shipment", 7).receives(ack()).sends("go"));
    scene.pass(ofSeconds(30));
    assertThat(scene.reports()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void soItsTwoEndsAreNoRace(int secondsOnTheWay) throws RuleException {
    beginWith(
        """
        rule race { when Payment sends Ack(shipment: s)
          must not be concurrent with Dock sends Release(shipment: s) within 10m }
        """);
    scene.west.fallsSilent();
    scene.pass(ofSeconds(6));
    scene.west.becomes(Status.GONE);
    scene.pass(ofMinutes(11));
    Sent go = scene.west.start("Shipment", 7).receives(ack()).sends("go");
    scene.pass(ofSeconds(secondsOnTheWay));
    releaseAfter(go);
    assertThat(scene.reports()).isEmpty();
    assertThat(scene.suspects()).hasSize(1);
  }

  /** The search goes to the archives, and the timer was set before all that they hold. */
  @Test
  void aRecordThatIsNoLongerKeptIsEarlierThanAnyWindow() throws RuleException {
    begin("10m");
    Sent kept = scene.east.thread("main").sends(BuiltIn.TIMER);
    scene.pass(Duration.ofHours(3));
    assertAllReported(kept, ofMinutes(5));
  }

  private void begin(String window) throws RuleException {
    beginWith(RULES.formatted(window));
  }

  private void beginWith(String rules) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.archiveMicros = Duration.ofHours(1).toNanos() / 1_000;
    scene = new Scene(config, rules);
    scene.east.associatesWith(scene.west);
    dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(40));
  }

  private void assertAllReported(Sent kept, Duration afterAck) {
    ack();
    scene.pass(afterAck);
    releaseAfter(kept);
    scene.pass(afterAck.multipliedBy(2));
    assertThat(scene.reports())
        .as("%s", scene.gaps().stream().map(Gap::reason).toList())
        .map(report -> report.rule())
        .containsExactlyInAnyOrder("preceded", "caused", "followed");
  }

  private Sent ack() {
    return scene.east.start("Payment", 7).wakes().sends(new Ack(7));
  }

  private Instant releaseAfter(Sent kept) {
    dock.receives(kept).sends(new Release(7));
    Instant released = scene.now();
    scene.pass(ofSeconds(15));
    return released;
  }
}

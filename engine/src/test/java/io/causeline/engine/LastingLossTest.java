package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState.Status;
import io.causeline.report.PeerGaps;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.Digest;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loss that a node declares in batch after batch is one gap, which is open while it lasts. */
class LastingLossTest {
  private final Scene scene = new Scene(PAID);

  LastingLossTest() throws RuleException {}

  private Gap switchOff() {
    scene.west.isSwitched(true);
    scene.pass(ofSeconds(10));
    assertThat(scene.gaps()).singleElement().matches(gap -> gap.to() == null, "is open");
    return scene.gaps().get(0);
  }

  @Test
  void itsGapClosesWhereItEnded() {
    switchOff();
    scene.west.isSwitched(false);
    Instant on = scene.now();
    scene.pass(ofSeconds(3));

    assertThat(scene.gaps()).hasSize(1);
    assertThat(scene.gaps().get(0).to()).isBetween(on, on.plusSeconds(1));
  }

  @Test
  void aPeerWithNoAgentStaysAGapWhileTheNodeThatKnowsItIsSilent() {
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(20));
    assertThat(scene.isUnderGap("paid", 7, scene.now())).isTrue();

    scene.east.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(5));
    scene.east.hasPeerWithNoAgent(false);
    scene.pass(ofSeconds(5));
    assertThat(scene.isUnderGap("paid", 7, scene.now())).as("once another saw it go").isFalse();
  }

  @Test
  void aPeerThatOutlastsARestartOfTheNodeThatKnowsItIsAGapInBetween() {
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.west.exits();
    scene.pass(ofSeconds(1));
    scene.west.hasExited();
    scene.pass(ofSeconds(8));
    Instant between = scene.now();
    scene.pass(ofSeconds(8));
    scene.join("west").hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));

    assertThat(scene.isUnderGap("paid", 7, between)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exits", "is killed", "leaves its cluster", "falls silent"})
  void aPeerStaysAGapAfterTheLastNodeThatKnewItUntilOneMeetsItAgain(String how) {
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    end(scene.west, how);
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofSeconds(30));
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.to() == null && gap.nodes() == null)
        .anyMatch(gap -> gap.reason().endsWith("nodes gone old:2552#1'"));

    scene.east.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.east.hasPeerWithNoAgent(false);
    scene.pass(ofSeconds(5));
    assertThat(scene.isUnderGap("paid", 7, scene.now())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exits", "is killed", "leaves its cluster", "falls silent"})
  void aPeerIsLeftToAnotherNodeThatKnowsIt(String how) {
    scene.east.hasPeerWithNoAgent(true);
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    end(scene.west, how);
    scene.east.hasPeerWithNoAgent(false);
    scene.pass(ofSeconds(5));
    end(scene.east, "exits");

    assertThat(scene.gaps()).noneMatch(gap -> gap.to() == null && gap.nodes() == null);
  }

  @ParameterizedTest
  @CsvSource({
    "exits, before",
    "is killed, before",
    "leaves its cluster, before",
    "falls silent, before",
    "exits, meanwhile",
    "is killed, meanwhile",
    "leaves its cluster, meanwhile"
  })
  void soItDoesIfThatNodeEndsInTimeThatIsPutAside(String how, String met) {
    scene.west.hasPeerWithNoAgent(met.equals("before"));
    scene.pass(ofSeconds(3));
    scene.judgesNothing = true;
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(4));
    end(scene.west, how);
    scene.skip(ofSeconds(1));
    scene.pass(ofSeconds(30));

    assertThat(scene.isUnderGap("paid", 7, scene.now())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lives on", "exits", "knows it until later"})
  void aPeerThatGoesInTimeThatIsPutAsideLeavesNoOpenGap(String witness) {
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.judgesNothing = true;
    scene.pass(ofSeconds(3));
    scene.west.hasPeerWithNoAgent(witness.endsWith("later"));
    scene.pass(ofSeconds(3));
    if (witness.equals("exits")) {
      end(scene.west, witness);
    }
    scene.skip(ofSeconds(1));
    scene.pass(ofSeconds(10));
    if (witness.endsWith("later")) {
      assertThat(scene.gaps()).noneMatch(gap -> gap.reason().contains("nodes gone"));
      scene.west.hasPeerWithNoAgent(false);
    }
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps()).noneMatch(gap -> gap.to() == null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"is killed", "falls silent"})
  void aPeerStaysAGapIfTheMonitorsRestartWhileTheyWaitForTheNodeThatKnewIt(String how) {
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.west.delayed = true;
    scene.pass(ofSeconds(3));
    scene.checkpoint(true);
    scene.restartMonitors();
    end(scene.west, how);
    scene.pass(ofSeconds(30));

    assertThat(scene.isUnderGap("paid", 7, scene.now())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"its node is silent", "checking is behind"})
  void aPeerThatCameAndWentUnreadGetsItsGapOnceThatIsRead(String meanwhile) {
    scene.pass(ofSeconds(3));
    Instant before = scene.now();
    scene.judgesNothing = meanwhile.endsWith("behind");
    if (!scene.judgesNothing) {
      scene.west.fallsSilent();
    }
    Instant present = peerComesAndGoes();
    Instant after = scene.now();
    scene.judgesNothing = false;
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(10));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.cause() == Cause.PEER_WITHOUT_AGENT)
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(gap.nodes()).isNull();
              assertThat(gap.from()).isBetween(before.plusSeconds(4), present.minusSeconds(2));
              assertThat(gap.to()).isBetween(present, after.minusSeconds(3));
            });
  }

  @Test
  void aPeerInTimeThatIsNeverReadLiesUnderTheGapOfThatTime() {
    scene.pass(ofSeconds(3));
    scene.judgesNothing = true;
    Instant present = peerComesAndGoes();
    scene.skip(ofMinutes(15));
    scene.pass(ofSeconds(30));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.nodes() == null && gap.checkedLate().isEmpty())
        .anyMatch(gap -> gap.from().isBefore(present) && present.isBefore(gap.to()));
  }

  @Test
  void aPeerThatIsLeftBehindInTimeThatIsNeverReadStaysAGap() {
    scene.pass(ofSeconds(3));
    scene.judgesNothing = true;
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    end(scene.west, "leaves its cluster");
    scene.skip(ofMinutes(15));
    scene.pass(ofSeconds(30));

    assertThat(scene.isUnderGap("paid", 7, scene.now())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerInASilenceThatOutlastsTheLogGetsItsGap(boolean runsOn) {
    scene.pass(ofSeconds(3));
    scene.west.fallsSilent();
    passSliceBySlice(6);
    Instant before = scene.now().minusSeconds(2);
    scene.west.hasPeerWithNoAgent(true);
    passSliceBySlice(3);
    Instant present = scene.now();
    if (runsOn) {
      scene.west.losesSightOfItsPeer();
    }
    scene.west.hasPeerWithNoAgent(false);
    scene.pass(ofMinutes(15));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(10));

    assertThat(scene.isUnderGap("paid", 7, before)).isFalse();
    assertThat(scene.isUnderGap("paid", 7, present)).isTrue();
    assertThat(scene.isUnderGap("paid", 7, present.plusSeconds(3))).isEqualTo(runsOn);
    assertThat(scene.isUnderGap("paid", 7, scene.now())).isEqualTo(runsOn);
  }

  @Test
  void aPeerThatCameAndWentWhileTheAgentWasPausedIsAGapForThatPause() {
    scene.pass(ofSeconds(3));
    scene.west.fallsSilent();
    scene.west.paused = true;
    Instant present = peerComesAndGoes();
    scene.pass(ofMinutes(15));
    scene.west.paused = false;
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(10));

    assertThat(scene.isUnderGap("paid", 7, present)).isTrue();
    assertThat(scene.isUnderGap("paid", 7, scene.now())).isFalse();
  }

  @Test
  void peersThatAreLeftTogetherShareAGapUntilEachIsAccountedFor() {
    scene.west.hasPeerWithNoAgent(true);
    scene.west.hasSecondPeerWithNoAgent();
    scene.pass(ofSeconds(3));
    end(scene.west, "exits");
    assertThat(scene.gaps()).filteredOn(gap -> gap.to() == null).hasSize(1);

    scene.east.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.east.hasPeerWithNoAgent(false);
    scene.pass(ofSeconds(5));
    assertThat(scene.gaps())
        .filteredOn(gap -> gap.to() == null)
        .singleElement()
        .matches(gap -> gap.reason().endsWith("nodes gone other:2552#2'"));
  }

  /** Returns when it went. */
  private Instant peerComesAndGoes() {
    passSliceBySlice(6);
    scene.west.hasPeerWithNoAgent(true);
    passSliceBySlice(3);
    Instant went = scene.now();
    scene.west.hasPeerWithNoAgent(false);
    passSliceBySlice(6);
    return went;
  }

  /** A word that spans several slices would be news for that reason alone. */
  private void passSliceBySlice(int seconds) {
    for (int slice = 0; slice < 10 * seconds; slice++) {
      scene.pass(ofMillis(100));
    }
  }

  @Test
  void aNodeThatPartedFromAPeerLongAgoDoesNotVouchForItsEnd() {
    scene.east.hasPeerWithNoAgent(true);
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    scene.east.hasPeerWithNoAgent(false);
    scene.pass(ofSeconds(30));
    end(scene.west, "exits");

    assertThat(scene.isUnderGap("paid", 7, scene.now())).isTrue();
  }

  @Test
  void theGapOfAPeerThatWasLeftTakesInNewRulesUntilAnOperatorClosesIt() throws RuleException {
    scene.west.hasPeerWithNoAgent(true);
    scene.pass(ofSeconds(3));
    end(scene.west, "exits");
    scene.apply(PAID + "rule none { never any sends Release(shipment: s) }");
    scene.east.takePlan();
    scene.pass(ofSeconds(5));
    assertThat(scene.isUnderGap("none", 7, scene.now())).isTrue();

    Set<String> ids = scene.gaps().stream().map(Gap::id).collect(Collectors.toSet());
    PeerGaps.closed(Digest.of("old:2552#1"), ids, Times.micros(scene.now())).forEach(scene::learn);
    scene.pass(ofSeconds(5));
    assertThat(scene.gaps()).noneMatch(gap -> gap.to() == null);
  }

  private void end(Scene.Node node, String how) {
    switch (how) {
      case "exits" -> {
        node.exits();
        scene.pass(ofSeconds(1));
        node.hasExited();
      }
      case "is killed" -> node.becomes(Status.GONE);
      case "falls silent" -> node.fallsSilent();
      default -> node.losesSightOfItsPeer();
    }
    scene.pass(ofSeconds(5));
  }

  @Test
  void aSecondOneOpensAnotherGap() {
    itsGapClosesWhereItEnded();
    scene.west.isSwitched(true);
    scene.pass(ofSeconds(3));

    assertThat(scene.gaps()).extracting(gap -> gap.to() == null).containsExactly(false, true);
  }

  @Test
  void anEngineClosesAGapThatAnotherLeftOpen() throws RuleException {
    Gap left = switchOff();
    Scene later = new Scene(PAID);
    later.learn(left);
    later.pass(ofSeconds(5));

    assertThat(later.gaps()).singleElement().matches(gap -> gap.to() != null, "is closed");
    assertThat(later.gaps().get(0).nodes()).containsExactly("west");
  }

  @Test
  void aLossStaysUnderAGapThatAnotherEngineClosedTooSoon() {
    Gap open = switchOff();
    scene.learn(
        new Gap(
            open.id(), List.of(), open.from(), scene.now(), "", List.of(), null, null, List.of()));
    scene.pass(ofSeconds(5));

    assertThat(scene.isUnderGap(scene.west, "paid", 7, scene.now())).isTrue();
  }

  @Test
  void itsGapIsOpenThoughItBeganBeforeTheFirstRule() throws RuleException {
    Scene early = new Scene("");
    early.west.isSwitched(true);
    early.pass(ofSeconds(10));
    early.apply(PAID);
    early.pass(ofSeconds(10));

    assertThat(early.gaps())
        .filteredOn(gap -> gap.reason().contains("switched off"))
        .singleElement()
        .matches(gap -> gap.to() == null, "is open");
  }

  @Test
  void aSecondPeerStaysAGapAfterTheOnlyNodeThatKnewIt() {
    scene.east.hasPeerWithNoAgent(true);
    scene.west.hasPeerWithNoAgent(true);
    scene.west.hasSecondPeerWithNoAgent();
    scene.pass(ofSeconds(3));
    end(scene.west, "exits");
    scene.east.hasPeerWithNoAgent(false);
    scene.pass(ofSeconds(5));

    assertThat(scene.isUnderGap("paid", 7, scene.now())).isTrue();
  }
}

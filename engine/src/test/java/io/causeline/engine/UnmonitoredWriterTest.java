package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A JVM whose records are missing shares the journal, so an order may pass through it. */
class UnmonitoredWriterTest {
  private static final String ACK = " any sends Ack(shipment: s) within ";
  private static final long FOREIGN = 0x7654_3210_0000_0047L;

  @ParameterizedTest
  @CsvSource({
    "must be followed by, true, 1",
    "must be followed by, false, 0",
    "must not be followed by, true, 1",
    "must not be followed by, false, 0",
    "must cause, true, 0",
    "must not be concurrent with, false, 1"
  })
  void aJvmWithNoAgentMayActOnWhatATriggerLedToBeWritten(
      String relation, boolean writes, int unchecked) throws RuleException {
    Scene scene = scene(relation + ACK + "2s");
    release(scene, writes);
    scene.pass(ofMillis(500));
    scene.east.start("Order", 9).recoversEventOfAge(FOREIGN, ofMillis(100));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @ParameterizedTest
  @CsvSource({
    "must, 2s, true, 1",
    "must, 2s, false, 0",
    "must not, 2s, true, 1",
    "must not, 1h, true, 1"
  })
  void soMayARemovedMember(String must, String window, boolean writes, int unchecked)
      throws RuleException {
    Scene scene = scene(must + " be followed by" + ACK + window);
    scene.east.associatesWith(scene.west);
    scene.west.canPersist();
    scene.east.start("Order", 9).wakes().writes(91, 5);
    scene.pass(ofSeconds(6));
    scene.west.fallsSilent();
    scene.pass(ofSeconds(8));
    scene.east.partsFrom(scene.west, true);
    scene.pass(ofSeconds(10));
    release(scene, writes);
    scene.east.start("Order", 8).wakes().writes(81, 5);

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @Test
  void aLongWindowThatForbidsAnEventIsFlaggedOnceSuchAJvmIsNoticed() throws RuleException {
    Scene scene = scene("must not be followed by" + ACK + "1h");
    release(scene, true);
    scene.pass(ofSeconds(20));
    scene.east.start("Order", 9).recoversEventOfAge(FOREIGN, ofMillis(100));

    assertThat(counts(scene).unchecked()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"before, 1", "after, 0"})
  void itMayHaveRacedOnlyInAHistoryThatBeganWhileItWasAtWork(String began, int unchecked)
      throws RuleException {
    Scene scene =
        new Scene(
            """
            rule r {
              history from any receives Ack(shipment: s) until any receives Release(shipment: s)
              when Dock sends Release(shipment: s)
              must not be concurrent with Bank sends Ack(shipment: s)
            }
            """);
    scene.pass(ofSeconds(6));
    Entity dock = scene.east.start("Dock", 7);
    if (began.equals("before")) {
      dock.receives(scene.fromOutside(new Ack(7)));
    }
    scene.east.start("Order", 9).recoversEventOfAge(FOREIGN, ofMillis(100));
    scene.pass(ofSeconds(5));
    if (began.equals("after")) {
      dock.receives(scene.fromOutside(new Ack(7)));
    }
    Scene.Sent release = dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(1));
    dock.receives(release);

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @Test
  void twoEventsThatItMayHaveOrderedAreNotCalledConcurrent() throws RuleException {
    Scene scene = scene("must not be concurrent with" + ACK + "5s");
    Entity payment = scene.west.start("Payment", 7).wakes();
    payment.sends(new Ack(7));
    payment.writes(71, 5);
    scene.pass(ofSeconds(1));
    scene
        .east
        .start("Dock", 7)
        .recoversEventOfAge(FOREIGN, ofMillis(100))
        .wakes()
        .sends(new Release(7));

    assertThat(counts(scene).unchecked()).isEqualTo(1);
    assertThat(scene.reports()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "by another, undated, 1",
    "by another, dated, 1",
    "by another, dated after a restart, 1",
    "by another, undated after a renewal, 1",
    "by this one, undated after a renewal, 0",
    "by this one, undated, 0",
    "by this one, dated, 0",
    "by this one, undated after a restart, 0",
    "by this one, dated after a restart, 0"
  })
  void aBusyJournalDoesNotHideWhoWrote(String writer, String event, int unchecked)
      throws RuleException {
    Scene scene = scene("must be preceded by" + ACK + "1s");
    scene.east.start("Order", 1).wakes().writes(writer.endsWith("one") ? FOREIGN : 1, 5);
    fillFingerprints(scene);
    if (event.endsWith("restart")) {
      scene.pass(ofSeconds(5));
      scene.checkpoint(true);
      scene.restartMonitors();
      scene.pass(writer.endsWith("one") ? ofSeconds(5) : ofMinutes(3));
    }
    if (event.endsWith("renewal")) {
      scene.checkpoint(true);
      scene.renewKeyOwners();
    }
    Duration age = event.startsWith("dated") ? ofSeconds(20) : Duration.ZERO;
    scene.east.start("Dock", 7).recoversEventOfAge(FOREIGN, age).wakes().sends(new Release(7));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @ParameterizedTest
  @CsvSource({
    "by another, dated, one restarts, 20",
    "by another, undated, one restarts, 20",
    "by another, undated, each restarts in turn, 20",
    "by another, undated, both fall behind, 20",
    "by another, undated, one restarts just then, 20",
    "by this one, dated, one restarts, 0",
    "by this one, undated, one restarts, 0",
    "by this one, undated, each restarts in turn, 0",
    "by this one, undated, both fall behind, 0",
    "by this one, undated, one restarts just then, 0"
  })
  void aMonitorMakesUpForTheWritesThatItMissed(
      String writer, String event, String fault, int unchecked) throws RuleException {
    Scene scene = scene("must be preceded by" + ACK + "1s");
    Instant written = scene.now();
    scene.east.start("Order", 1).wakes().writes(writer.endsWith("one") ? FOREIGN : 1, 5);
    if (fault.endsWith("behind")) {
      scene.fallBehind(ofSeconds(8));
    }
    // These take more than one answer.
    write(scene, 200_000);
    scene.pass(ofSeconds(2));
    scene.checkpoint(true);
    if (fault.contains("restarts")) {
      scene.restartMonitor(0);
    }
    if (fault.endsWith("in turn")) {
      scene.pass(ofSeconds(2));
      scene.checkpoint(true);
      scene.restartMonitor(1);
    }
    if (fault.endsWith("just then")) {
      scene.delayMessages(ofMillis(100));
    } else {
      scene.pass(ofSeconds(5));
    }
    Duration age = event.equals("dated") ? Duration.between(written, scene.now()) : Duration.ZERO;
    Entity dock = scene.east.start("Dock", 7).recoversEventOfAge(FOREIGN, age).wakes();
    IntStream.range(0, 20).forEach(shipment -> dock.sends(new Release(shipment)));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
    assertThat(scene.reports()).hasSize(20 - unchecked);
  }

  @ParameterizedTest
  @CsvSource({"by another, 1", "by this one, 0", "by this one before the restart, 0"})
  void aTimestampSoonAfterARestartOfAllMonitorsTellsWhoWrote(String writer, int unchecked)
      throws RuleException {
    Scene scene = scene("must be preceded by" + ACK + "1s");
    fillFingerprints(scene);
    Instant written = scene.now();
    scene.east.start("Order", 1).wakes().writes(writer.endsWith("restart") ? FOREIGN : 1, 5);
    scene.pass(ofSeconds(2));
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.pass(ofSeconds(12));
    if (!writer.endsWith("restart")) {
      written = scene.now();
      scene.east.start("Order", 3).wakes().writes(writer.endsWith("one") ? FOREIGN : 3, 5);
    }
    scene.pass(ofSeconds(1));
    Duration age = Duration.between(written, scene.now());
    scene.east.start("Dock", 7).recoversEventOfAge(FOREIGN, age).wakes().sends(new Release(7));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @ParameterizedTest
  @CsvSource({
    "by another, dated, is forgotten, 1",
    "by another, undated, is forgotten, 1",
    "by another, dated, precedes a restart, 1",
    "by another, undated, precedes a restart, 1",
    "by another, dated, is recovered just before a restart, 1",
    "by this one, dated, is forgotten, 0",
    "by this one, undated, is forgotten, 0",
    "by this one, dated, precedes a restart, 0",
    "by this one, undated, precedes a restart, 0",
    "by this one, dated, is recovered just before a restart, 0",
    "by another, dated, is in no archive, 1",
    "by this one, dated, is in no archive, 1",
    "by this one, undated, is in no archive, 0"
  })
  void theArchivesTellWhoWroteWhatNoMonitorRemembers(
      String writer, String event, String write, int unchecked) throws RuleException {
    var config = new EngineConfig(write.endsWith("forgotten") ? 8 << 20 : 256 << 20);
    config.archiveBytes = 128 << 20;
    Scene scene = scene(config, "must be preceded by" + ACK + "10m");
    scene.east.start("Order", 1).wakes().writes(1, 5);
    scene.pass(ofMinutes(15));
    Instant written = scene.now();
    scene.east.start("Order", 3).wakes().writes(writer.endsWith("one") ? FOREIGN : 3, 0);
    fillFingerprints(scene);
    scene.pass(ofMinutes(3));
    scene.checkpoint(true);
    if (write.endsWith("archive")) {
      scene.engine.loseArchive(0);
      scene.engine.loseArchive(1);
    }
    if (write.startsWith("precedes") || write.endsWith("archive")) {
      scene.restartMonitors();
    }
    Duration age = event.equals("dated") ? Duration.between(written, scene.now()) : Duration.ZERO;
    Entity dock = scene.east.start("Dock", 7).recoversEventOfAge(FOREIGN, age);
    if (write.startsWith("is recovered")) {
      scene.pass(ofSeconds(2));
      scene.restartMonitors();
    }
    dock.wakes().sends(new Release(7));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
    assertThat(scene.reports()).hasSize(1 - unchecked);
  }

  @ParameterizedTest
  @CsvSource({"by another, 1", "by this one, 0"})
  void anOldLossDoesNotVouchForAWriteThatWasNeverSeen(String writer, int unchecked)
      throws RuleException {
    Scene scene = scene("must be preceded by" + ACK + "1s");
    scene.west.canPersist();
    scene.east.start("Order", 1).wakes().writes(writer.endsWith("one") ? FOREIGN : 1, 0);
    fillFingerprints(scene);
    scene.west.declaresLoss("a hook failed");
    scene.pass(ofSeconds(20));
    scene.east.start("Dock", 7).recovers(FOREIGN, 0).wakes().sends(new Release(7));

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @ParameterizedTest
  @CsvSource({"true, write was lost", "false, a JVM that is not monitored"})
  void aWriteThatWasSkippedIsNotBlamedOnAnotherJvm(boolean putAside, String reason)
      throws RuleException {
    Scene scene = scene("must be preceded by" + ACK + "100ms");
    scene.east.start("Order", 1).wakes().writes(putAside ? FOREIGN : 1, 0);
    if (putAside) {
      scene.skip(ofSeconds(2));
    }
    scene.pass(ofMillis(400));
    scene.east.start("Dock", 7).recovers(FOREIGN, 0).wakes().sends(new Release(7));
    scene.pass(ofMillis(300));

    assertThat(scene.gaps())
        .filteredOn(gap -> gap.keys() != null)
        .singleElement()
        .satisfies(gap -> assertThat(gap.reason()).contains(reason));
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void aRecoveryThatItsSliceHasNoRoomToNameIsInDoubt(boolean oneMore, int unchecked)
      throws RuleException {
    Scene scene = scene("must be followed by" + ACK + "2s");
    scene.east.start("Order", 8).wakes().writes(81, 5);
    release(scene, true);
    scene.pass(ofMillis(500));
    for (int node = 0; node < 16; node++) {
      Entity busy = scene.join("busy-" + node).start("Order", 10 + node);
      LongStream.range(0, 256).forEach(unused -> busy.recovers(81, 5));
    }
    if (oneMore) {
      scene.join("last").start("Order", 9).recoversEventOfAge(FOREIGN, ofMillis(100));
    }

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  @Test
  void slowArchivesDoNotLeaveCheckingBehind() throws RuleException {
    Scene scene = scene("must be preceded by" + ACK + "10m");
    scene.east.start("Order", 1).wakes().writes(FOREIGN, 0);
    fillFingerprints(scene);
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.delayMessages(ofMillis(400));
    scene.pass(ofSeconds(5));
    for (int order = 100; order < 300; order++) {
      scene.east.start("Order", order).recovers(FOREIGN, 0);
      scene.pass(ofMillis(100));
      scene.showCheckedThrough();
      assertThat(scene.checkedThrough()).isAfter(scene.now().minusSeconds(4));
    }
    assertThat(scene.gaps()).isEmpty();
  }

  /** Writes states that take up every short fingerprint. */
  private static void fillFingerprints(Scene scene) {
    write(scene, 70_000);
  }

  private static void write(Scene scene, int states) {
    Entity busy = scene.east.start("Order", 2);
    for (int first = 0; first < states; first += 2_000) {
      busy.wakes();
      LongStream.range(first, first + 2_000).forEach(state -> busy.writes(state << 40 | state, 5));
      scene.pass(ofMillis(200));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "must be followed by, 2s, true, 2",
    "must be followed by, 2s, false, 0",
    "must not be followed by, 2s, true, 2",
    "must not be followed by, 2s, false, 0",
    "must not be followed by, 1h, true, 2",
    "must not be concurrent with, 2s, false, 2"
  })
  void aJournalThatIsDeclaredUnmonitoredNeedsNoRecoveryToShowIt(
      String relation, String window, boolean writes, int unchecked) throws RuleException {
    String rule = "rule r { unmonitored journal when Dock sends Release(shipment: s) %s }";
    Scene scene = new Scene(rule.formatted(relation + ACK + window));
    scene.pass(ofSeconds(6));
    release(scene, writes);
    scene.pass(ofSeconds(3));
    Entity second = scene.east.start("Dock", 8).wakes();
    second.sends(new Release(8));
    if (writes) {
      second.writes(81, 5);
    }

    assertThat(counts(scene).unchecked()).isEqualTo(unchecked);
  }

  private static Scene scene(String clause) throws RuleException {
    return scene(new EngineConfig(256 << 20), clause);
  }

  private static Scene scene(EngineConfig config, String clause) throws RuleException {
    Scene scene =
        new Scene(config, "rule r { when Dock sends Release(shipment: s) " + clause + " }");
    scene.pass(ofSeconds(6));
    return scene;
  }

  private static void release(Scene scene, boolean writes) {
    Entity dock = scene.east.start("Dock", 7).wakes();
    dock.sends(new Release(7));
    if (writes) {
      dock.writes(71, 5);
    }
  }

  private static RuleCounts counts(Scene scene) {
    scene.pass(ofSeconds(8));
    assertThat(scene.counts("r").open()).isZero();
    return scene.counts("r");
  }
}

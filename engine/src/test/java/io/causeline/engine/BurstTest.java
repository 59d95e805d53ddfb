package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Report;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What would feed on itself when the monitors are nearly full. */
class BurstTest {
  private final AtomicInteger threadsStarted = new AtomicInteger();

  @Test
  void anAnswerThatTakesOverASecondStillCounts() throws RuleException {
    int quick = slicesUntilReport(400);
    int slow = slicesUntilReport(600);

    assertThat(slow).isLessThanOrEqualTo(quick * 3 / 2 + 1);
  }

  private static int slicesUntilReport(int delayMillis) throws RuleException {
    Scene scene = new Scene(PAID);
    Entity dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    scene.delayMessages(ofMillis(delayMillis));
    dock.wakes().sends(new Release(7));
    int slices = 0;
    for (int left = 300; left > 0 && scene.reports().isEmpty(); left--) {
      slices += scene.engine.questions() > 0 ? 1 : 0;
      scene.pass(ofMillis(100));
    }
    assertThat(scene.reports()).hasSize(1);
    return slices;
  }

  @Test
  void manyWitnessesThatAreSlowToComeDoNotBecomeSearches() throws RuleException {
    Scene scene = new Scene(PAID);
    scene.pass(ofSeconds(1));
    scene.delayMessages(ofMillis(400));
    List<Sent> acks = new ArrayList<>();
    for (int shipment = 0; shipment < 300; shipment++) {
      Sent ack = scene.west.start("Payment", shipment).wakes().sends(new Ack(shipment));
      acks.add(scene.west.start("Clerk", shipment).receives(ack).sends("paid"));
    }
    scene.pass(ofMillis(100));
    for (int shipment = 0; shipment < 300; shipment++) {
      scene.east.start("Dock", shipment).receives(acks.get(shipment)).sends(new Release(shipment));
    }
    for (int slice = 0; slice < 100; slice++) {
      scene.pass(ofMillis(100));
    }

    assertThat(scene.counts("paid").held()).isEqualTo(300);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void aSliceThatWaitsWhileCheckingIsLateIsArchivedBeforeItsPiecesExpire() throws RuleException {
    var config = new EngineConfig(64 << 20);
    config.timeIsReal = true;
    config.recordsOfABurst = 1;
    config.searchMicros = 6_000_000;
    // Its checkedThrough is never shown, so checking looks late throughout.
    Scene scene = new Scene(config, PAID);
    Entity clerk = scene.west.start("Clerk", 1);
    Sent word = scene.west.start("Payment", 7).wakes().sends(new Ack(7));
    clerk.receives(scene.west.start("Clerk", 0).receives(word).sends("word"));
    for (int second = 0; second < 80; second++) {
      scene.pass(ofSeconds(1));
    }
    scene.east.start("Dock", 1).receives(clerk.wakes().sends("go")).sends(new Release(7));
    scene.pass(ofSeconds(1));

    assertThat(scene.counts("paid").held()).isOne();
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void questionsThatDecodeMuchAreSharedAmongThreads() throws RuleException {
    List<Report> alone = reportsAfterOldAcks(1);
    assertThat(threadsStarted).hasValue(0);

    assertThat(reportsAfterOldAcks(4)).hasSize(20).containsExactlyInAnyOrderElementsOf(alone);
    assertThat(threadsStarted).hasPositiveValue();
  }

  @Test
  void aSlowTurnIsSharedAmongThreadsHoweverSmall() throws RuleException {
    reportTwentyReleases(1);
    assertThat(threadsStarted).hasValue(0);

    reportTwentyReleases(4_000);
    assertThat(threadsStarted).hasPositiveValue();
  }

  private void reportTwentyReleases(long microsPerReading) throws RuleException {
    EngineConfig config = withThreads(4);
    AtomicLong time = new AtomicLong();
    config.stopwatch = () -> time.addAndGet(microsPerReading);
    Scene scene = new Scene(config, PAID);
    for (int shipment = 0; shipment < 20; shipment++) {
      scene.east.start("Dock", shipment).wakes().sends(new Release(shipment));
    }
    scene.pass(ofSeconds(1));
    assertThat(scene.reports()).hasSize(20);
  }

  private EngineConfig withThreads(int threads) {
    var config = new EngineConfig(64 << 20);
    config.threads = threads;
    config.recordsWorthAThread = Integer.MAX_VALUE;
    config.executor =
        task -> {
          threadsStarted.incrementAndGet();
          new Thread(task).start();
        };
    return config;
  }

  private List<Report> reportsAfterOldAcks(int threads) throws RuleException {
    Scene scene = new Scene(withThreads(threads), PAID);
    for (int shipment = 0; shipment < 20; shipment++) {
      Sent word = scene.west.start("Payment", shipment).wakes().sends(new Ack(shipment));
      Entity clerk = scene.west.start("Clerk", shipment);
      clerk.receives(word);
      Entity idler = scene.west.start("Idler", shipment);
      for (int step = 0; step < 10_000; step++) {
        idler.wakes();
      }
      scene.pass(ofMillis(100));
    }
    scene.pass(ofSeconds(15));
    for (int shipment = 0; shipment < 20; shipment++) {
      scene.east.start("Dock", shipment).wakes().sends(new Release(shipment));
    }
    scene.pass(ofSeconds(2));
    return scene.reports();
  }
}

package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late checking makes no needless searches, and those that it makes do not stop the present. */
class LateSearchesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusySliceNeedsNoSearchThoughTheOneBeforeItIsNoLongerInMemory(boolean restarts)
      throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    scene.pass(ofSeconds(3));
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    stateClockErrors(scene);
    scene.pass(ofMillis(100));
    for (int clerk = 0; clerk < 300; clerk++) {
      scene.east.start("Clerk", clerk).stops();
    }
    // If a clock may have fallen, only a search shows that these steps came before the release.
    for (int step = 0; step < 10; step++) {
      truck.wakes();
    }
    truck.receives(dock.wakes().sends(new Release(7))).sends(new Confirm(7));
    stateClockErrors(scene);

    scene.hearLate(ofSeconds(35));
    if (restarts) {
      scene.checkpoint(true);
      scene.restartMonitors();
    }
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("confirmed").held()).isOne();
    assertThat(scene.engine.questions()).isZero();
  }

  /** A burst's slices are linked seconds apart, by monitors that are short of room and of time. */
  @ParameterizedTest
  @ValueSource(strings = {"linked long ago", "not answering"})
  void norDoesASliceOfThePresentWithALargeError(String earlierSlice) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    scene.pass(ofSeconds(3));
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    stateClockErrors(scene);
    scene.pass(ofMillis(100));
    scene.east.start("Clerk", 1).stops();
    for (int step = 0; step < 10; step++) {
      truck.wakes();
    }
    truck.receives(dock.wakes().sends(new Release(7))).sends(new Confirm(7));
    stateClockErrors(scene);
    if (earlierSlice.equals("linked long ago")) {
      scene.fallBehind(ofSeconds(35));
    } else {
      scene.delayMessages(ofMillis(400));
    }
    scene.pass(ofSeconds(8));

    assertThat(scene.counts("confirmed").held()).isOne();
    assertThat(scene.engine.questions()).isZero();
  }

  private static void stateClockErrors(Scene scene) {
    scene.east.statesClockError(ofMillis(60));
    scene.west.statesClockError(ofMillis(60));
  }

  @Test
  void aTurnThatHasTakenLongLeavesTheOtherLateSearchesToTheNext() throws RuleException {
    assertThat(messagesForTwentyLateReports(100_000))
        .isGreaterThanOrEqualTo(messagesForTwentyLateReports(0) + 19);
  }

  /** The questions of one turn travel together, so more messages mean more turns. */
  private static long messagesForTwentyLateReports(long microsPerReading) throws RuleException {
    var config = new EngineConfig(64 << 20);
    var time = new AtomicLong();
    config.stopwatch = () -> time.addAndGet(microsPerReading);
    Scene scene = new Scene(config, PAID);
    scene.pass(ofSeconds(1));
    long[] shipments =
        LongStream.range(0, 10_000)
            .filter(shipment -> Keys.partition("paid", List.of(shipment)) == 0)
            .limit(20)
            .toArray();
    scene.east.fallsSilent();
    scene.west.fallsSilent();
    Scene.Sent go = scene.west.start("Clerk", 1).wakes().sends("go");
    scene.pass(ofMillis(500));
    for (long shipment : shipments) {
      scene.east.start("Dock", shipment).receives(go).sends(new Release(shipment));
    }
    scene.hearLate(ofSeconds(2));
    var messages = new AtomicLong();
    scene.engine.useNetwork(
        (from, to, delivery) -> {
          messages.incrementAndGet();
          delivery.run();
        });
    scene.pass(ofSeconds(5));
    assertThat(scene.reports()).hasSize(20);
    return messages.get();
  }
}

package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.recorder.BuiltIn;
import io.causeline.rules.RuleException;
import io.causeline.wire.Homes;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** An open step window sleeps until its actor moves, and must miss no step for that. */
class StepWindowTest {
  private static final class Truck {}

  /** A truck takes three steps and stops. Another gets its name, and confirms in this step. */
  private static Scene confirmedByNamesakeIn(int step) throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("1h", "9s"));
    Entity dock = scene.east.start("Dock", 1).wakes();
    Sent release = dock.sends(new Release(7));
    Entity first = scene.east.spawn(Truck.class, "7", 0, dock.sends(BuiltIn.SPAWN));
    first.receives(release).wakes().wakes().stops();
    scene.pass(ofSeconds(5));
    Entity second = scene.east.spawn(Truck.class, "7", 0, dock.wakes().sends(BuiltIn.SPAWN));
    for (int taken = 0; taken < step; taken++) {
      second.wakes();
    }
    second.sends(new Confirm(7));
    scene.pass(ofSeconds(1));
    scene.pass(ofSeconds(9));
    return scene;
  }

  @Test
  void anActorWithAnOldNameIsChargedOnlyItsOwnSteps() throws RuleException {
    Scene inTime = confirmedByNamesakeIn(5);

    assertThat(inTime.reports()).isEmpty();
    assertThat(inTime.counts("confirmed").held()).isEqualTo(1);
    assertThat(shipments(confirmedByNamesakeIn(6).reports())).containsExactly(7L);
  }

  @Test
  void aTwinsEventIsNotPutOutsideTheWindowByTheOthersSteps() throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("1h", "9s"));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.east.start("Truck", 7).receives(release).wakes().wakes();
    scene.pass(ofSeconds(5));
    scene.west.start("Truck", 7).receives(release).wakes().wakes().sends(new Confirm(7));
    scene.pass(ofSeconds(1));
    scene.pass(ofSeconds(9));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("confirmed").unchecked()).isEqualTo(1);
  }

  @Test
  void aCountThatOneActorHasClosedDoesNotShutOutANamesakesEvent() throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("must be", "must not be"));
    Entity dock = scene.east.start("Dock", 1).wakes();
    Sent release = dock.sends(new Release(7));
    Entity first = scene.east.spawn(Truck.class, "7", 0, dock.sends(BuiltIn.SPAWN));
    first.receives(release).wakes().wakes().wakes().wakes().wakes().stops();
    Entity second = scene.east.spawn(Truck.class, "7", 0, dock.wakes().sends(BuiltIn.SPAWN));
    scene.east.task(second).sends(new Confirm(7));
    scene.pass(ofSeconds(5));

    assertThat(scene.counts("confirmed").held()).isZero();
    assertThat(scene.counts("confirmed").unchecked()).isEqualTo(1);
  }

  @Test
  void aTwinsStepsAreNotAddedToACountThatWasBegunEarlier() throws RuleException {
    Scene split = new Scene(Freight.CONFIRMED);
    Scene.Sent release = split.east.start("Dock", 1).wakes().sends(new Freight.Release(7));
    split.east.start("Truck", 7).receives(release);
    split.pass(Duration.ofSeconds(5));
    split.west.start("Truck", 7).wakes().wakes().wakes().wakes().wakes();
    split.pass(Duration.ofSeconds(5));

    assertThat(split.reports()).isEmpty();
    assertThat(split.counts("confirmed").unchecked()).isEqualTo(1);
  }

  @Test
  void norAreThoseOfATwinInTheSameJvmWhoseOrderTakesAQuestion() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    scene.delayMessages(ofMillis(100));
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.west.start("Truck", 7, Homes.of(1, 0)).receives(release);
    scene.pass(ofSeconds(5));
    scene.west.start("Truck", 7, Homes.of(1, 1)).wakes().wakes().wakes().wakes().wakes();
    for (int second = 0; second < 9; second++) {
      scene.pass(ofSeconds(1));
    }

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.counts("confirmed").unchecked()).isEqualTo(1);
  }

  @Test
  void aWindowStillWakesIfItsKeyHasNewsInATakersFirstSlice() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7);
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.pass(ofSeconds(1));
    scene.checkpoint(true);
    scene.restartMonitors();
    truck.wakes().sends(new Confirm(7));
    scene.pass(ofSeconds(1));
    truck.receives(release).wakes().wakes().wakes().wakes().wakes();
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  /** The unordered confirmation makes the key wait for answers before its steps are watched. */
  @Test
  void stepsThatAreTakenWhileTheKeyWaitsAreCounted() throws RuleException {
    for (int rounds = 0; rounds < 10; rounds++) {
      Scene scene = new Scene(CONFIRMED);
      scene.delayMessages(ofMillis(200));
      scene.pass(ofSeconds(1));
      Entity truck = scene.west.start("Truck", 7);
      Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
      scene.pass(ofMillis(200));
      truck.wakes().sends(new Confirm(7));
      scene.pass(ofMillis(100L * rounds));
      truck.receives(release).wakes().wakes().wakes().wakes().wakes();
      for (int second = 0; second < 9; second++) {
        scene.pass(ofSeconds(1));
      }

      assertThat(shipments(scene.reports())).as("after %d rounds", rounds).containsExactly(7L);
    }
  }

  @Test
  void stepsThatWereLostWhileAWindowSleptCauseNoFalseReport() throws RuleException {
    Scene scene = new Scene(CONFIRMED.replace("must be", "must not be"));
    // Late checking starts from the first loss, so the window is asleep again at the second.
    scene.pass(ofSeconds(1));
    scene.east.start("Dock", 2);
    scene.east.losesItsBatch();
    scene.pass(ofMillis(200));
    Entity truck = scene.west.start("Truck", 7);
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    Instant released = scene.now();
    scene.pass(ofMillis(500));
    truck.wakes().wakes().wakes().wakes().wakes().wakes();
    scene.west.losesItsBatch();
    scene.pass(ofSeconds(10));
    truck.wakes().sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).isEmpty();
    assertThat(scene.isUnderGap("confirmed", 7, released)).isTrue();
  }
}

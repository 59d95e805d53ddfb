package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.recorder.BuiltIn;
import io.causeline.rules.RuleException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correct flow needs no question however slow its hops are, and a wrong one is still found. */
class SlowFlowsTest {
  private static Scene scene(String rules) throws RuleException {
    EngineConfig config = new EngineConfig(256 << 20);
    config.witnessesWorthAsking = 1;
    Scene scene = new Scene(config, rules);
    scene.pass(ofSeconds(1));
    return scene;
  }

  /** A truck that has taken a step, and the messages that wait for it. */
  private static final class Backlog {
    final Scene scene;
    final Entity dock;
    final Entity truck;
    final Queue<Sent> mailbox = new ArrayDeque<>();

    Backlog(String rules) throws RuleException {
      scene = scene(rules);
      dock = scene.east.start("Dock", 1);
      truck = scene.west.start("Truck", 7).receives(dock.wakes().sends("first"));
      scene.pass(ofMillis(300));
      IntStream.range(0, 100).forEach(at -> mailbox.add(dock.wakes().sends("older")));
      scene.pass(ofMillis(10));
    }

    void work(int steps) {
      for (int left = steps; left > 0; left--) {
        truck.receives(mailbox.remove());
        // Each pass ends a batch, and an agent makes one for each slice.
        if (left % 4 == 1) {
          scene.pass(ofMillis(100));
        }
      }
    }
  }

  @Test
  void stepsForOlderMessagesCostNoQuestion() throws RuleException {
    var busy = new Backlog(CONFIRMED);
    Sent release = busy.dock.wakes().sends(new Release(7));
    busy.scene.pass(ofMillis(300));
    busy.truck.receives(busy.mailbox.remove());
    busy.work(99);
    busy.truck.receives(release).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(busy.scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(busy.scene.engine.questions()).isZero();
  }

  /** Such messages are old enough to be dated, and their steps come one to a slice. */
  @ParameterizedTest(name = "overtaken: {0}")
  @ValueSource(booleans = {false, true})
  void soDoThoseOfABacklogOfManySeconds(boolean isOvertaken) throws RuleException {
    var busy = new Backlog(CONFIRMED);
    IntStream.range(0, 1_000).forEach(at -> busy.dock.wakes());
    busy.scene.pass(ofSeconds(6));
    busy.work(1);
    Sent release = busy.dock.wakes().sends(new Release(7));
    Sent later = busy.dock.wakes().sends("later");
    for (int step = 0; step < 20; step++) {
      busy.scene.pass(ofMillis(100));
      busy.dock.wakes();
      busy.truck.receives(isOvertaken && step == 10 ? later : busy.mailbox.remove());
    }
    busy.truck.receives(release).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(shipments(busy.scene.reports())).isEqualTo(isOvertaken ? List.of(7L) : List.of());
    assertThat(busy.scene.engine.questions() > 0).isEqualTo(isOvertaken);
  }

  /** The clerk's fresh message says nothing of the release, but only a search can tell. */
  @ParameterizedTest(name = "the clerk has heard of it: {0}")
  @ValueSource(booleans = {false, true})
  void aSearchDoesNotGoThroughABacklogOfOlderMessages(boolean hasHeard) throws RuleException {
    var busy = new Backlog(CONFIRMED);
    Entity clerk = busy.scene.east.start("Clerk", 1);
    busy.scene.pass(ofMillis(300));
    Sent release = busy.dock.wakes().sends(new Release(7));
    Sent word = busy.dock.wakes().sends("later");
    busy.scene.pass(ofMillis(100));
    for (int slice = 0; slice < 23; slice++) {
      IntStream.range(0, 30).forEach(at -> busy.dock.wakes());
      busy.work(4);
    }
    busy.truck.receives((hasHeard ? clerk.receives(word) : clerk.wakes()).sends("fresh"));
    busy.scene.pass(ofMillis(100));
    IntStream.range(0, 8).forEach(at -> busy.truck.receives(busy.mailbox.remove()));
    busy.truck.receives(release).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(busy.scene.reports()).hasSize(hasHeard ? 1 : 0);
    assertThat(busy.scene.gaps()).isEmpty();
    assertThat(busy.scene.engine.questions()).isLessThan(hasHeard ? Long.MAX_VALUE : 15);
  }

  @Test
  void stepsCountOnceAResultHasToldOfTheTrigger() throws RuleException {
    var busy = new Backlog(CONFIRMED);
    Entity clerk = busy.scene.west.start("Clerk", 1);
    busy.work(20);
    Sent release = busy.dock.wakes().sends(new Release(7));
    Sent result = clerk.receives(busy.dock.wakes().sends("later")).sends("result");
    busy.truck.receives(busy.mailbox.remove()).waitsFor(result);
    busy.work(20);
    IntStream.range(0, 4).forEach(at -> busy.truck.receives(busy.mailbox.remove()));
    busy.truck.receives(release).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(shipments(busy.scene.reports())).containsExactly(7L);
  }

  /** A hash changes the actor's identity, so the search's two sides do not meet on the actor. */
  @Test
  void oldNewsHidesNoneOfAnActorsOwnRecordsFromASearch() throws RuleException {
    String rules =
        """
            rule counted {
              when Truck(t) receives Release
              must be followed by Truck(t) sends Confirm within 5 steps or 1h
            }
            rule acked {
              when any sends Confirm(shipment: s)
              must be preceded by any sends Ack(shipment: s) within 1m
            }
            """;
    var busy = new Backlog(rules);
    busy.scene.pass(ofSeconds(1));
    busy.truck.receives(busy.mailbox.remove()).sends(new Ack(7));
    busy.scene.apply("hash actor Truck\n" + rules);
    busy.scene.east.takePlan();
    busy.scene.west.takePlan();
    busy.work(40);
    busy.truck.receives(busy.mailbox.remove()).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(busy.scene.counts("acked").held()).isEqualTo(1);
  }

  /** The clerk's node has lower ids than the dock's, which says nothing of their order. */
  @ParameterizedTest(name = "the dock feeds it too: {0}")
  @ValueSource(booleans = {false, true})
  void stepsCountOnceAnotherFeederHasHeardOfTheTrigger(boolean bothFeed) throws RuleException {
    Scene scene = scene(CONFIRMED);
    Entity clerk = scene.east.start("Clerk", 1);
    Entity dock = scene.west.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    Queue<Sent> older = new ArrayDeque<>();
    IntStream.range(0, 40).forEach(at -> older.add(dock.wakes().sends("older")));
    Runnable step =
        () -> {
          truck.receives(clerk.wakes().sends("ping"));
          truck.receives(bothFeed ? older.remove() : clerk.wakes().sends("ping"));
        };
    for (int slice = 0; slice < 4; slice++) {
      scene.pass(ofMillis(100));
      IntStream.range(0, 4).forEach(at -> step.run());
    }
    Sent release = dock.wakes().sends(new Release(7));
    clerk.receives(dock.wakes().sends("later"));
    IntStream.range(0, 8).forEach(at -> step.run());
    truck.sends(new Confirm(7));
    scene.pass(ofMillis(100));
    truck.receives(release);
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 40})
  void olderMessagesCountOnceALaterOneHasOvertakenThem(int older) throws RuleException {
    var busy = new Backlog(CONFIRMED);
    Sent release = busy.dock.wakes().sends(new Release(7));
    busy.scene.pass(ofMillis(300));
    busy.work(20);
    busy.truck.receives(busy.dock.wakes().sends("later"));
    busy.work(older);
    busy.truck.receives(release).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(shipments(busy.scene.reports())).isEqualTo(older > 3 ? List.of(7L) : List.of());
    assertThat(busy.scene.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void anOvertakingCountsInsideOneBatchToo(int older) throws RuleException {
    var busy = new Backlog(CONFIRMED);
    Sent release = busy.dock.wakes().sends(new Release(7));
    Sent later = busy.dock.wakes().sends("later");
    busy.scene.pass(ofMillis(300));
    busy.work(20);
    busy.truck.receives(busy.mailbox.remove()).receives(later);
    IntStream.range(0, older).forEach(at -> busy.truck.receives(busy.mailbox.remove()));
    busy.truck.receives(release).sends(new Confirm(7));
    busy.scene.pass(ofSeconds(2));

    assertThat(shipments(busy.scene.reports())).isEqualTo(older > 3 ? List.of(7L) : List.of());
  }

  @ParameterizedTest(name = "confirmed after all: {0}")
  @ValueSource(booleans = {false, true})
  void allStepsCountAfterTheActorsOwnTrigger(boolean confirms) throws RuleException {
    var busy = new Backlog(CONFIRMED.replace("when Dock", "when Truck"));
    busy.scene.pass(ofMillis(300));
    busy.work(20);
    busy.truck.receives(busy.mailbox.remove()).sends(new Release(7));
    IntStream.range(0, 6).forEach(at -> busy.truck.receives(busy.mailbox.remove()));
    if (confirms) {
      busy.truck.sends(new Confirm(7));
    }
    busy.scene.pass(ofSeconds(2));

    assertThat(shipments(busy.scene.reports())).containsExactly(7L);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aFewStepsInManySlicesCostNoQuestion(int steps) throws RuleException {
    Scene scene = scene(CONFIRMED);
    Entity truck = scene.west.start("Truck", 7).wakes();
    scene.pass(ofSeconds(1));
    truck.receives(scene.east.start("Dock", 1).wakes().sends(new Release(7)));
    for (int step = 2; step <= steps; step++) {
      scene.pass(ofMillis(step < 6 ? 900 : 1));
      truck.wakes();
    }
    truck.sends(new Confirm(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSize(steps - 5);
    assertThat(scene.engine.questions() > 0).isEqualTo(steps > 5);
  }

  @Test
  void aWalkFindsItsParentOverSeveralSlowHops() throws RuleException {
    Scene scene =
        scene(
            "rule paid { when Dock sends Release(shipment: s)"
                + " must be caused by Bank sends Ack(shipment: s) within 1m }");
    Sent word = scene.east.start("Bank", 1).wakes().sends(new Ack(7));
    for (int hop = 0; hop < 4; hop++) {
      scene.pass(ofMillis(900));
      word =
          (hop % 2 == 0 ? scene.west : scene.east).start("Clerk", hop).receives(word).sends("go");
    }
    scene.west.start("Dock", 1).receives(word).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @ParameterizedTest(name = "the docks get each other's: {0}")
  @ValueSource(booleans = {false, true})
  void walksIntoDifferentSlicesKeepTheirOwnAnswers(boolean swapped) throws RuleException {
    Scene scene =
        scene(
            "rule paid { when Dock sends Release(shipment: s)"
                + " must be preceded by Bank sends Ack(shipment: s) within 1m }");
    Sent first = scene.east.start("Bank", 1).wakes().sends(new Ack(7));
    scene.pass(ofMillis(400));
    Sent second = scene.east.start("Bank", 2).wakes().sends(new Ack(8));
    scene.pass(ofMillis(400));
    scene.west.start("Dock", 1).receives(first).sends(new Release(swapped ? 8 : 7));
    scene.west.start("Dock", 2).receives(second).sends(new Release(swapped ? 7 : 8));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSize(swapped ? 2 : 0);
    assertThat(scene.engine.questions() > 0).isEqualTo(swapped);
  }

  @ParameterizedTest(name = "the ack leads to: {0}")
  @ValueSource(strings = {"the callback", "the result", "neither"})
  void aWalkFollowsBothACallbackAndItsResult(String way) throws RuleException {
    Scene scene =
        scene(
            "rule paid { when Dock sends Release(shipment: s)"
                + " must be caused by Bank sends Ack(shipment: s) within 1m }");
    Sent ack = scene.east.start("Bank", 1).wakes().sends(new Ack(7));
    Entity clerk = scene.west.start("Clerk", 1);
    Entity store = scene.east.start("Store", 1);
    Sent setUp =
        (way.equals("the callback") ? clerk.receives(ack) : clerk.wakes()).sends(BuiltIn.TASK);
    Sent result = (way.equals("the result") ? store.receives(ack) : store.wakes()).sends("stored");
    Sent go = scene.west.task(setUp).joins(result).sends("go");
    scene.west.start("Dock", 1).receives(go).sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSize(way.equals("neither") ? 1 : 0);
    assertThat(scene.engine.questions() > 0).isEqualTo(way.equals("neither"));
  }

  @Test
  void aCallbacksSetUpDoesNotCauseItsReadOfTheResult() throws RuleException {
    Scene scene =
        scene(
            "rule paid { when any receives Release(shipment: s)"
                + " must be caused by Bank sends Ack(shipment: s) within 1s }");
    scene.pass(ofSeconds(1));
    Sent ack = scene.east.start("Bank", 1).wakes().sends(new Ack(7));
    Sent result = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.west.task(scene.west.start("Clerk", 1).receives(ack)).joins(result);
    scene.pass(ofSeconds(2));

    assertThat(shipments(scene.reports())).containsExactly(7L);
  }

  @Test
  void aReceiveIsAWitnessHoweverQuietItsSendersNodeHasBecome() throws RuleException {
    Scene scene =
        scene(
            "rule paid { when Dock sends Release(shipment: s)"
                + " must be preceded by Bank sends Ack(shipment: s) within 1m }");
    Entity dock = scene.west.start("Dock", 1);
    Entity bank = scene.east.start("Bank", 1);
    Sent ack = bank.wakes().sends(new Ack(7));
    IntStream.range(0, 6_000).forEach(at -> bank.wakes());
    scene.pass(ofSeconds(5));
    bank.wakes();
    dock.receives(ack);
    scene.pass(ofSeconds(1));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("paid").held()).isEqualTo(1);
    assertThat(scene.engine.questions()).isZero();
  }

  @Test
  void chainsThatBeginAlikeFetchTheirOldPartOnce() throws RuleException {
    Scene scene = scene("rule late { never Dock sends Release }");
    Sent word = scene.east.start("Clerk", 0).wakes().sends("go");
    for (int hop = 1; hop <= 5; hop++) {
      scene.pass(ofMillis(200));
      word = scene.east.start("Clerk", hop).receives(word).sends("go");
    }
    scene.pass(ofSeconds(15));
    scene.west.start("Dock", 1).receives(word).sends(new Release(1));
    scene.pass(ofSeconds(2));
    long ofFirst = scene.engine.questions();
    scene.west.start("Dock", 2).receives(word).sends(new Release(2));
    scene.pass(ofSeconds(2));

    assertThat(scene.reports()).hasSize(2).allMatch(it -> it.complete() && it.events().size() > 12);
    assertThat(scene.engine.questions() - ofFirst).isLessThanOrEqualTo(ofFirst - 6);
  }

  @Test
  void eachKeyOfASendLearnsOfItsReceiveInALaterSlice() throws RuleException {
    Scene scene =
        scene(
            """
            rule by-field { when Dock sends Release(shipment: s) must be preceded by Bank sends Ack(shipment: s) within 1m }
            rule by-id { when Dock(d) sends Release must be preceded by Bank(d) sends Ack within 1m }
            """);
    Entity dock = scene.west.start("Dock", 1);
    Sent ack = scene.east.start("Bank", 1).wakes().sends(new Ack(7));
    scene.pass(ofMillis(400));
    dock.receives(ack);
    scene.pass(ofSeconds(3));
    dock.wakes().sends(new Release(7));
    scene.pass(ofSeconds(2));

    assertThat(scene.counts("by-field").held() + scene.counts("by-id").held()).isEqualTo(2);
    assertThat(scene.engine.questions()).isZero();
  }
}

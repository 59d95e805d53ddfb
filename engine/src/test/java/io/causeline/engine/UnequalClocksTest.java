package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.engine.Scene.Sent;
import io.causeline.rules.RuleException;
import io.causeline.wire.Transport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's clock may be wrong by 300 ms, and the others' are exact. */
class UnequalClocksTest {
  private static final String IN_A_SECOND = CONFIRMED.replace("5 steps or 1h", "1s");

  @Test
  void onlyTheSlowNodesOwnDeadlinesAreTooCloseToCall() throws RuleException {
    Scene scene = new Scene(IN_A_SECOND);
    Node slow = scene.join("slow");
    Entity dock = scene.east.start("Dock", 1);
    Sent kept = dock.wakes().sends(new Release(1));
    Sent missed = dock.wakes().sends(new Release(2));
    Sent close = dock.wakes().sends(new Release(3));
    pass(scene, slow, 9);
    scene.west.start("Truck", 1).receives(kept).sends(new Confirm(1));
    pass(scene, slow, 2);
    scene.west.start("Truck", 2).receives(missed).sends(new Confirm(2));
    slow.start("Truck", 3).receives(close).sends(new Confirm(3));
    pass(scene, slow, 30);

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
    assertThat(shipments(scene.reports())).containsExactly(2L);
    assertThat(scene.counts("confirmed").unchecked()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyActorsWindowsOnOtherNodesCostNoQuestion(boolean anotherIsSilent) throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Node slow = scene.join("slow");
    Node another = scene.join("another");
    another.associatesWith(scene.east);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    pass(scene, slow, 20);
    if (anotherIsSilent) {
      another.fallsSilent();
    }
    for (int flow = 0; flow < 20; flow++) {
      scene.east.start("Shipment", flow).stops();
      truck.wakes().wakes().wakes().wakes().wakes().wakes();
      pass(scene, slow, 1);
      truck.receives(dock.wakes().sends(new Release(7))).sends(new Confirm(7));
    }
    pass(scene, slow, 20);

    assertThat(scene.counts("confirmed").held()).isEqualTo(20);
    assertThat(scene.engine.questions()).isZero();
  }

  /** A silent member or a crossing may hide a fall of the clock, by the slow node's error. */
  @ParameterizedTest(name = "{0} slices behind, overtaken: {1}")
  @CsvSource({"0,false", "25,false", "0,true", "25,true"})
  void norDoThoseOfAnActorWithManyStepsInTheClocksError(int behind, boolean isOvertaken)
      throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Node slow = scene.join("slow");
    Node another = scene.join("another");
    another.associatesWith(scene.east);
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.start("Truck", 7);
    Sent shardingIsReady = scene.west.thread("main").sends("ready");
    pass(scene, slow, 20);
    if (behind == 0) {
      another.fallsSilent();
    }
    Deque<Sent> mailbox = new ArrayDeque<>();
    for (int slice = 0; slice < 60; slice++) {
      if (behind > 0) {
        another.thread("client").exits(Transport.KAFKA, 0);
        another.thread("client").enters(Transport.KAFKA, 0);
      }
      IntStream.range(0, 10).forEach(at -> mailbox.add(dock.wakes().sends("ping")));
      if (slice == 20) {
        Sent release = dock.wakes().sends(new Release(7));
        Sent last = mailbox.removeLast();
        List<Sent> older = Stream.generate(mailbox::removeLast).limit(6).toList();
        mailbox.add(isOvertaken ? dock.wakes().sends("later") : last);
        mailbox.addAll(older);
        mailbox.add(release);
      }
      while (mailbox.size() > 10 * behind) {
        Sent next = mailbox.remove();
        truck.receives(next).waitsFor(shardingIsReady);
        if (next.message() instanceof Release) {
          truck.sends(new Confirm(7));
        }
      }
      pass(scene, slow, 1);
    }
    pass(scene, slow, 100);

    assertThat(scene.counts("confirmed").held()).isEqualTo(isOvertaken ? 0 : 1);
    assertThat(scene.engine.questions() > 0).isEqualTo(isOvertaken);
  }

  @Test
  void aQuickHandOffBetweenOtherNodesKeepsItsOrder() throws RuleException {
    Scene scene = new Scene(CONFIRMED);
    Node slow = scene.join("slow");
    pass(scene, slow, 10);
    Sent release = scene.east.start("Dock", 1).wakes().sends(new Release(7));
    scene.east.start("Truck", 7).receives(release).stops();
    pass(scene, slow, 1);
    scene.west.start("Truck", 7).wakes().sends(new Confirm(7));
    pass(scene, slow, 30);

    assertThat(scene.counts("confirmed").held()).isEqualTo(1);
  }

  private static void pass(Scene scene, Node slow, int slices) {
    for (int left = slices; left > 0; left--) {
      slow.delayed = true;
      scene.pass(ofMillis(100));
      slow.statesClockError(ofMillis(300));
      slow.sendsItsSpool();
    }
  }
}

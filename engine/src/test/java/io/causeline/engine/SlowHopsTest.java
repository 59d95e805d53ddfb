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
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Where events are slow, step windows wait longer before they count, and still miss nothing. */
class SlowHopsTest {
  private static final int FLOWS = 20;

  private final Scene scene = new Scene(CONFIRMED);
  private final Entity dock = scene.east.start("Dock", 1);

  /** Each partition has a wait of its own, so all shipments are of one. */
  private final PrimitiveIterator.OfLong ids =
      LongStream.iterate(1, id -> id + 1).filter(id -> partition(id) == partition(1)).iterator();

  SlowHopsTest() throws RuleException {}

  @Test
  void slowConfirmationsCostNoQuestion() {
    confirmSlowly();
    confirmSlowly();

    assertThat(scene.engine.questions()).isZero();
    scene.pass(ofSeconds(2));
    assertThat(scene.counts("confirmed").held()).isEqualTo(2 * FLOWS);
  }

  @Test
  void aViolationIsNotVouchedForWhileItsTriggerWaits() {
    for (int rounds = 0; rounds < 25; rounds++) {
      confirmSlowly();
      scene.pass(ofMillis(100L * rounds));
      awaitReport(breakWindow(), scene.now());
    }
  }

  @Test
  void norDoesATakerVouchForIt() {
    confirmSlowly();
    long shipment = breakWindow();
    Instant settled = scene.now();
    scene.pass(ofMillis(600));
    assertThat(scene.reports()).isEmpty();
    scene.checkpoint(true);
    scene.restartMonitors();
    scene.delayMessages(ofMillis(200));

    awaitReport(shipment, settled);
  }

  @Test
  void reportsArePromptAgainOnceHopsAre() {
    confirmSlowly();
    for (int round = 0; round < 30; round++) {
      dock.wakes();
      scene.pass(ofMillis(100));
    }
    long shipment = breakWindow();
    scene.pass(ofMillis(500));

    assertThat(shipments(scene.reports())).containsExactly(shipment);
  }

  private void confirmSlowly() {
    Map<Long, Entity> trucks = new TreeMap<>();
    while (trucks.size() < FLOWS) {
      trucks.computeIfAbsent(ids.nextLong(), id -> scene.west.start("Truck", id));
    }
    scene.pass(ofMillis(100));
    List<Runnable> confirmations = new ArrayList<>();
    trucks.forEach(
        (id, truck) -> {
          Sent release = dock.wakes().sends(new Release(id));
          confirmations.add(() -> truck.receives(release).sends(new Confirm(id)));
        });
    scene.pass(ofMillis(700));
    confirmations.forEach(Runnable::run);
    scene.pass(ofMillis(300));
  }

  private long breakWindow() {
    long id = ids.nextLong();
    Entity truck = scene.west.start("Truck", id);
    truck.receives(dock.wakes().sends(new Release(id))).wakes().wakes().wakes().wakes().wakes();
    return id;
  }

  private void awaitReport(long shipment, Instant settled) {
    while (!shipments(scene.reports()).contains(shipment)) {
      assertThat(scene.checkedThrough()).isBefore(settled);
      assertThat(scene.now()).isBefore(settled.plusSeconds(10));
      scene.pass(ofMillis(100));
    }
    assertThat(scene.gaps()).isEmpty();
  }

  private static int partition(long shipment) {
    return Keys.partition("confirmed", List.of(shipment));
  }
}

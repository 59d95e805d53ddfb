package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Node;
import io.causeline.engine.Scene.Sent;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Outlines know actors by kind and name. Whatever a namesake's mailbox holds, it neither hides nor
 * delays what the real actor's steps decide.
 */
class BusyNamesakeTest {
  private static final int WINDOW = 2;

  /** The most slices between two of the real actor's steps. */
  private static final int[] PAUSES = {0, 1, 90};

  private static final String RULES =
      """
      %s
      rule must {
        when Dock sends Release(shipment: s)
        must be followed by Truck(7) sends Confirm(shipment: s) within 2 steps or 60s
      }
      rule must-not {
        when Dock sends Release(shipment: s)
        must not be followed by Truck(7) sends Confirm(shipment: s) within 2 steps or 60s
      }
      """;

  private static final class Truck {}

  private final Queue<Sent> namesakesMail = new ArrayDeque<>();
  private final Random random = new Random();

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  /** The real truck takes a step too many, at random moments, and only then confirms. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aViolationIsAnsweredInTimeAndNeverHeld(int seed) throws RuleException {
    random.setSeed(31L * seed + 7);
    boolean isScoped = seed % 2 == 0;
    var scene = new Scene(RULES.formatted(isScoped ? "applies to service \"depot\"" : ""));
    Node north = scene.join("north");
    scene.east.deployAs("depot", "1");
    scene.west.deployAs("depot", "1");
    north.deployAs(isScoped ? "other" : "depot", "1");
    scene.pass(ofSeconds(6));
    Entity dock = scene.east.start("Dock", 1);
    Entity truck = scene.west.spawn(Truck.class, "7", 7, scene.fromOutside(BuiltIn.SPAWN));
    Entity namesake = north.spawn(Truck.class, "7", 8, scene.fromOutside(BuiltIn.SPAWN));
    truck.receives(dock.wakes().sends("first"));
    namesake.receives(dock.wakes().sends("first"));
    Queue<Sent> mail = new ArrayDeque<>();
    for (int older = random.nextInt(3); older > 0; older--) {
      mail.add(dock.wakes().sends("older"));
    }
    for (int older = 20 + random.nextInt(random.nextBoolean() ? 60 : 900); older > 0; older--) {
      namesakesMail.add(dock.wakes().sends("older"));
    }
    work(scene, namesake, 5);
    mail.add(dock.wakes().sends(new Release(7)));

    for (int steps = mail.size() + WINDOW; steps > 0; steps--) {
      work(scene, namesake, random.nextInt(PAUSES[seed % PAUSES.length] + 1));
      truck.receives(mail.isEmpty() ? dock.wakes().sends("later") : mail.remove());
    }
    if (random.nextBoolean()) {
      truck.sends(new Confirm(7));
    }
    work(scene, namesake, 30);

    RuleCounts must = scene.counts("must");
    assertThat(must.violated() + (isScoped ? 0 : must.unchecked())).isEqualTo(1);
    work(scene, namesake, 300);
    assertThat(scene.counts("must").held()).isZero();
    assertThat(scene.counts("must-not").violated()).isZero();
  }

  private void work(Scene scene, Entity namesake, int slices) {
    for (int slice = 0; slice < slices; slice++) {
      for (int step = random.nextInt(6); step > 0 && !namesakesMail.isEmpty(); step--) {
        namesake.receives(namesakesMail.remove());
      }
      scene.pass(ofMillis(100));
    }
  }
}

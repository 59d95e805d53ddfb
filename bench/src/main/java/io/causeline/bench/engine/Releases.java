package io.causeline.bench.engine;

import io.causeline.bench.engine.Nodes.Resident;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import java.io.IOException;
import java.util.Arrays;

/**
 * Shipments that each hold one match open from release to confirmation: even ones in a time window,
 * odd ones in a step window. Each has a truck of its own, so no two matches share anything.
 */
final class Releases {
  static final long ROUND_MICROS = 100_000;
  static final int ROUNDS_PER_SECOND = 10;

  private static final String RULES =
      """
      rule in-time {
        when Dock sends Release(shipment: s, truck: t)
        must be followed by Truck(t) sends Confirm(shipment: s) within WINDOW
      }
      rule in-steps {
        when Dock sends RushRelease(shipment: s, truck: t)
        must be followed by Truck(t) sends RushConfirm(shipment: s) within 5 steps or WINDOW
      }
      """;
  private static final Role DOCK = Nodes.role("Dock", Role.Nature.ENTITY);
  private static final Role TRUCK = Nodes.role("Truck", Role.Nature.ENTITY);
  private static final Shape LOAD = Nodes.plain("Load");
  private static final Shape ARRIVED = Nodes.plain("Arrived");
  private static final Shape[] RELEASES = {
    Nodes.named("Release", "shipment", "truck"), Nodes.named("RushRelease", "shipment", "truck")
  };
  private static final Shape[] RELEASES_RECEIVED = {
    Nodes.plain("Release"), Nodes.plain("RushRelease")
  };
  private static final Shape[] CONFIRMS = {
    Nodes.named("Confirm", "shipment"), Nodes.named("RushConfirm", "shipment")
  };

  final Rig rig;

  private final Nodes nodes = new Nodes();
  private final Resident gateway = new Resident(0, Role.THREAD, 0);
  private final Resident[] docks = new Resident[1_000];

  /** By shipment, the step in which its truck got the release. */
  private final long[] truckSteps;

  /** No shipment may stay open while {@code span} later ones are released. */
  Releases(int windowSeconds, int span) throws IOException, RuleException {
    rig = new Rig(RULES.replace("WINDOW", windowSeconds + "s"));
    truckSteps = new long[span];
    Arrays.setAll(docks, id -> new Resident(id % Nodes.COUNT, DOCK, id));
  }

  /** Four records: a root, the dock's step, its release, and the truck's step. */
  void release(long shipment) {
    int sort = (int) shipment & 1;
    Resident dock = docks[Math.floorMod(Keys.code(shipment), docks.length)];
    Resident truck = truck(shipment);
    nodes.write(RecordKind.ROOT, gateway, Stamp.NONE, 0, LOAD);
    nodes.write(RecordKind.STEP, dock, gateway.last, 0, LOAD);
    nodes
        .write(RecordKind.SEND, dock, dock.last, Stamp.OWN, RELEASES[sort])
        .value(shipment)
        .value(shipment);
    nodes.write(RecordKind.STEP, truck, dock.last, 0, RELEASES_RECEIVED[sort]);
    truckSteps[(int) (shipment % truckSteps.length)] = truck.last;
  }

  /** Three records, unless this is the one shipment in 1,001 whose truck never confirms. */
  void confirm(long shipment) {
    if (shipment % 1_001 == 500) {
      rig.expect(shipment, 1);
      return;
    }
    Resident truck = truck(shipment);
    truck.last = truckSteps[(int) (shipment % truckSteps.length)];
    truck.step = 1;
    nodes.write(RecordKind.ROOT, gateway, Stamp.NONE, 0, ARRIVED);
    nodes.write(RecordKind.STEP, truck, gateway.last, 0, ARRIVED);
    nodes
        .write(RecordKind.SEND, truck, truck.last, Stamp.OWN, CONFIRMS[(int) shipment & 1])
        .value(shipment);
  }

  private static Resident truck(long shipment) {
    return new Resident((int) (shipment % Nodes.COUNT), TRUCK, shipment);
  }

  void endRound() {
    pass(ROUND_MICROS);
  }

  void idle(int seconds) {
    for (int second = 0; second < seconds; second++) {
      pass(ROUND_MICROS * ROUNDS_PER_SECOND);
    }
  }

  private void pass(long micros) {
    nodes.now += micros;
    rig.feed(nodes.flush(), nodes.now);
  }
}

package io.causeline.bench.engine;

import io.causeline.bench.engine.Nodes.Resident;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The stream of the Flink and Esper baselines, in its large size: 125 shipments a millisecond, each
 * with an ack, a release 50 ms later and a confirmation 8.4 s after that. One shipment in 1,000 is
 * faulty, in four ways by turns. The nine other messages of a shipment, which the baselines drop
 * before any engine sees them, are never made.
 *
 * <p>Each message is one receive, on a random node, caused by the one before it. A node's batches
 * arrive 10 ms later than those of the node before, so messages are 0 to 200 ms late and 28% of
 * releases overtake their acks.
 */
final class DockStream {
  static final String RULES =
      """
      rule paid-release {
        when Dock receives DockRelease(shipment: s)
        must be preceded by Shipment receives CaptureAck(shipment: s) within 9s
        must be followed by Truck receives TruckConfirm(shipment: s) within 9s
      }
      """;
  static final int ROUND_MS = 100;
  static final int LAST_MESSAGE_MS = 9_450;

  private static final int SHIPMENTS_PER_MS = 125;
  private static final int RELEASE_MS = 50;
  private static final int CONFIRM_MS = 8_450;
  private static final int BATCH_MS = 10;
  private static final int IN_FLIGHT_MASK = (1 << 21) - 1;
  private static final Role SHIPMENT = Nodes.role("Shipment", Role.Nature.ENTITY);
  private static final Shape ACK = Nodes.named("CaptureAck", "shipment");
  private static final Shape RELEASE = Nodes.named("DockRelease", "shipment");
  private static final Shape CONFIRM = Nodes.named("TruckConfirm", "shipment");

  private enum Fault {
    NO_ACK,
    ACK_AFTER_RELEASE,
    NO_CONFIRM,
    LATE_CONFIRM,
    NONE
  }

  private static final Fault[] FAULTS = Fault.values();

  private final Nodes nodes = new Nodes();
  private final Resident[] docks = residents("Dock", 1_000);
  private final Resident[] trucks = residents("Truck", 20_000);
  private final long[] causes = new long[IN_FLIGHT_MASK + 1];

  /** The batches of each tick that has ended, by node, for as long as some are on their way. */
  private final List<List<byte[]>> sent = new ArrayList<>();

  private final Rig rig;
  private final int bookingsEndMs;
  private int ms;

  long messages;

  DockStream(Rig rig, int bookingsEndMs) {
    this.rig = rig;
    this.bookingsEndMs = bookingsEndMs;
  }

  void play(int millis) {
    List<byte[]> arrived = new ArrayList<>();
    for (int end = ms + millis; ms < end; ) {
      writeMillisecond();
      nodes.now = Nodes.START + ++ms * 1_000L;
      if (ms % BATCH_MS == 0) {
        sent.add(0, nodes.flush());
        sent.subList(Math.min(sent.size(), Nodes.COUNT), sent.size()).clear();
        for (int node = 0; node < sent.size(); node++) {
          arrived.add(sent.get(node).get(node));
        }
      }
      if (ms % ROUND_MS == 0) {
        rig.feed(arrived, nodes.now);
        arrived.clear();
      }
    }
  }

  private void writeMillisecond() {
    for (int age : new int[] {0, RELEASE_MS, CONFIRM_MS, LAST_MESSAGE_MS}) {
      long bookedMs = (long) ms - age;
      if (bookedMs >= 0 && bookedMs < bookingsEndMs) {
        for (int nth = 0; nth < SHIPMENTS_PER_MS; nth++) {
          write(bookedMs * SHIPMENTS_PER_MS + nth, age);
        }
      }
    }
  }

  private void write(long shipment, int age) {
    Fault fault = shipment % 1_000 == 500 ? FAULTS[(int) (shipment / 1_000 % 4)] : Fault.NONE;
    boolean unpaid = fault == Fault.NO_ACK || fault == Fault.ACK_AFTER_RELEASE;
    int at = (int) shipment & IN_FLIGHT_MASK;
    int dice = (int) (Keys.code(shipment * 10_000 + age) >>> 33);
    if (age == 0) {
      causes[at] = Stamp.NONE;
      if (fault != Fault.NONE) {
        rig.expect(shipment, unpaid ? 1 : 2);
      }
    }
    if (age == (fault == Fault.ACK_AFTER_RELEASE ? 0 : RELEASE_MS)) {
      causes[at] = receive(docks[dice % docks.length], causes[at], RELEASE, shipment);
    } else if (age <= RELEASE_MS && fault != Fault.NO_ACK) {
      Resident actor = new Resident(dice % Nodes.COUNT, SHIPMENT, shipment);
      long ack = receive(actor, Stamp.NONE, ACK, shipment);
      causes[at] = unpaid ? causes[at] : ack;
    } else if (fault != Fault.NO_CONFIRM
        && age == (fault == Fault.LATE_CONFIRM ? LAST_MESSAGE_MS : CONFIRM_MS)) {
      receive(trucks[dice % trucks.length], causes[at], CONFIRM, shipment);
    }
  }

  private long receive(Resident actor, long cause, Shape message, long shipment) {
    messages++;
    nodes.write(RecordKind.STEP, actor, cause, 1, message).value(shipment);
    return actor.last;
  }

  private static Resident[] residents(String kind, int count) {
    Role role = Nodes.role(kind, Role.Nature.ENTITY);
    Resident[] all = new Resident[count];
    Arrays.setAll(all, id -> new Resident(id % Nodes.COUNT, role, id));
    return all;
  }
}

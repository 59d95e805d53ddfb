package io.causeline.workload;

import io.causeline.workload.Message.Bulletin;
import io.causeline.workload.Message.Checklist;
import io.causeline.workload.Message.DockRelease;
import io.causeline.workload.Message.Ping;
import io.causeline.workload.Message.Poll;
import io.causeline.workload.Message.Reconfirm;
import io.causeline.workload.Message.RequestRelease;
import io.causeline.workload.Message.Swap;
import java.util.HashSet;
import java.util.Set;

/** Releases shipments to its trucks. */
final class Dock extends Actor {
  /** Shipments that need both a request and a bulletin, and have had one of the two. */
  private final Set<Long> halfReady = new HashSet<>();

  Dock(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    if (message instanceof Poll poll) {
      context.send(Kind.TRUCK, poll.truck(), new Ping(poll.reading()));
    } else if (message instanceof RequestRelease request) {
      meter(context);
      if (Script.of(request.shipment()) == Script.ACK_THROUGH_UNRELATED) {
        releaseOnSecondCall(request.shipment(), context);
      } else {
        release(request.shipment(), request.truck(), context);
      }
    } else if (message instanceof Bulletin bulletin) {
      releaseOnSecondCall(bulletin.token(), context);
    } else if (message instanceof Reconfirm again) {
      context.send(Kind.TRUCK, world.truck(again.shipment()), new Checklist(again.shipment(), 0));
    }
  }

  private void releaseOnSecondCall(long shipment, Context context) {
    if (!halfReady.add(shipment)) {
      halfReady.remove(shipment);
      release(shipment, world.truck(shipment), context);
    }
  }

  private void release(long shipment, long requested, Context context) {
    Script script = Script.of(shipment);
    boolean swaps =
        script == Script.TRUCK_SWAP_ANNOUNCED || script == Script.TRUCK_SWAPPED_SILENTLY;
    long truck = swaps ? world.otherTruckAtDock(requested) : requested;
    if (script == Script.TRUCK_SWAP_ANNOUNCED) {
      tell(context, Kind.TRACKER, shipment, new Swap(shipment, truck));
    }
    context.send(Kind.TRUCK, truck, new DockRelease(shipment, truck, world.service(shipment)));
    for (int left = world.checks(shipment) - 1; left >= 0; left--) {
      context.send(Kind.TRUCK, truck, new Checklist(shipment, left));
    }
  }
}

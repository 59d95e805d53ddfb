package io.causeline.workload;

import io.causeline.workload.Message.Checklist;
import io.causeline.workload.Message.Confirm;
import io.causeline.workload.Message.DockRelease;
import io.causeline.workload.Message.Ping;
import io.causeline.workload.Message.Position;

/**
 * Confirms a release once its checklist is done.
 *
 * <p>Only its home dock may send to a truck. A message from anyone else could carry a release's
 * past to the truck ahead of the dock's queue, and every queued message would then count as a step
 * after that release. With one sender the release is step 1, however hot the truck is.
 */
final class Truck extends Actor {
  Truck(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    if (message instanceof Ping ping) {
      tell(context, Kind.TRACKER, ping.reading(), new Position(id, ping.reading()));
    } else if (message instanceof DockRelease release && world.checks(release.shipment()) == 0) {
      confirm(release.shipment(), context);
    } else if (message instanceof Checklist item && item.left() == 0) {
      confirm(item.shipment(), context);
    }
  }

  private void confirm(long shipment, Context context) {
    if (Script.of(shipment) == Script.CONFIRMED_TWICE) {
      tell(context, Kind.TRACKER, shipment, new Confirm(shipment, id));
    }
    context.send(Kind.SHIPMENT, shipment, new Confirm(shipment, id));
  }
}

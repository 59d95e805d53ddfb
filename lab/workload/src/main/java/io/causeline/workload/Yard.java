package io.causeline.workload;

import io.causeline.workload.Message.Grant;
import io.causeline.workload.Message.Handover;
import io.causeline.workload.Message.HoldSlot;
import io.causeline.workload.Message.Oversell;
import io.causeline.workload.Message.SlotFound;
import io.causeline.workload.Message.Vacate;

/** A busy actor that finds room for shipments. A few need a bay, which has one holder at a time. */
final class Yard extends Actor {
  private static final long NO_BAY = -1;

  private long spareBay = NO_BAY;

  Yard(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    if (message instanceof HoldSlot hold) {
      hold(hold.shipment(), context);
    } else if (message instanceof Handover handover) {
      grant(handover.shipment(), handover.shipment(), context);
    } else if (message instanceof Oversell oversell) {
      grantToPhantom(oversell.shipment(), context);
    } else if (message instanceof Vacate vacate) {
      if (vacate.shipment() == Script.phantomOf(vacate.bay())) {
        context.send(Kind.YARD, world.nextHub(id), new Handover(vacate.bay()));
      } else {
        spareBay = vacate.bay();
      }
    }
  }

  private void hold(long shipment, Context context) {
    Script script = Script.of(shipment);
    if (!world.needsBay(shipment)) {
      context.send(Kind.SHIPMENT, shipment, new SlotFound(shipment));
    } else if (script == Script.BAY_HANDED_OVER) {
      grantToPhantom(shipment, context);
      context.send(Kind.YARD, id, new Vacate(shipment, Script.phantomOf(shipment)));
    } else if (script == Script.BAY_NOT_VACATED) {
      grantToPhantom(shipment, context);
      context.send(Kind.YARD, world.nextHub(id), new Handover(shipment));
    } else if (spareBay != NO_BAY && world.takesSpareBay(shipment)) {
      grant(spareBay, shipment, context);
      spareBay = NO_BAY;
    } else {
      // A new bay takes its first holder's number, which no other yard can have used.
      grant(shipment, shipment, context);
    }
  }

  private void grant(long bay, long shipment, Context context) {
    context.send(Kind.SHIPMENT, shipment, new Grant(bay, shipment, id));
  }

  private void grantToPhantom(long bay, Context context) {
    context.send(Kind.ARCHIVE, bay, new Grant(bay, Script.phantomOf(bay), id));
  }
}

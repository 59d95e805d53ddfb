package io.causeline.workload;

import io.causeline.workload.Message.Arrival;
import io.causeline.workload.Message.Arrive;
import io.causeline.workload.Message.Book;
import io.causeline.workload.Message.Order;
import io.causeline.workload.Message.Poll;
import io.causeline.workload.Message.Telemetry;

/** Passes outside traffic on, in the order given, so a booking comes before its truck. */
final class Gateway extends Actor {
  Gateway(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    if (message instanceof Order order) {
      context.send(Kind.SHIPMENT, order.shipment(), new Book(order.shipment()));
    } else if (message instanceof Arrival arrival) {
      context.send(Kind.SHIPMENT, arrival.shipment(), new Arrive(arrival.shipment()));
    } else if (message instanceof Telemetry telemetry) {
      context.send(
          Kind.DOCK,
          world.dock(telemetry.truck()),
          new Poll(telemetry.truck(), telemetry.reading()));
    }
  }
}

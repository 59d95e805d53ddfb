package io.causeline.workload;

import io.causeline.workload.Message.Advisory;
import io.causeline.workload.Message.Answer;
import io.causeline.workload.Message.Bulletin;
import io.causeline.workload.Message.Cancel;
import io.causeline.workload.Message.Cancelled;
import io.causeline.workload.Message.CaptureAck;
import io.causeline.workload.Message.Debit;
import io.causeline.workload.Message.Debited;
import io.causeline.workload.Message.Detour;
import io.causeline.workload.Message.FindSlot;
import io.causeline.workload.Message.GetQuote;
import io.causeline.workload.Message.HoldSlot;
import io.causeline.workload.Message.Inspect;
import io.causeline.workload.Message.Notice;
import io.causeline.workload.Message.Nudge;
import io.causeline.workload.Message.Oversell;
import io.causeline.workload.Message.Permit;
import io.causeline.workload.Message.Position;
import io.causeline.workload.Message.Quote;
import io.causeline.workload.Message.Rebook;
import io.causeline.workload.Message.StillPaid;
import io.causeline.workload.Message.Traffic;
import io.causeline.workload.Message.Transfer;
import io.causeline.workload.Message.Transferred;
import io.causeline.workload.Message.Vote;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The busy shared services: pricing, bank, ledger, customs, planner and tracker. */
final class Hub extends Actor {
  private static final List<Kind> TRAFFIC_READERS =
      List.of(Kind.PRICING, Kind.BANK, Kind.LEDGER, Kind.CUSTOMS, Kind.PLANNER);

  /** Acks to mention at the next step, so that the mention follows an ack but has another cause. */
  private final Queue<Long> unannounced = new ArrayDeque<>();

  Hub(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    for (Long token = unannounced.poll(); token != null; token = unannounced.poll()) {
      tell(context, Kind.TRACKER, token, new Bulletin(token, world.dock(world.truck(token))));
    }
    if (message instanceof Position position) {
      long reading = position.reading();
      Kind reader = TRAFFIC_READERS.get(Math.floorMod(World.mix(reading), TRAFFIC_READERS.size()));
      tell(context, reader, reading, new Traffic(reading));
    } else if (message instanceof Traffic traffic) {
      long dock = world.dock(world.truck(~traffic.reading()));
      context.send(Kind.DOCK, dock, new Advisory(traffic.reading()));
    } else if (message instanceof Bulletin bulletin) {
      context.send(Kind.DOCK, bulletin.dock(), new Bulletin(bulletin.token(), bulletin.dock()));
    } else if (message instanceof GetQuote request) {
      long shipment = request.shipment();
      context.reply(Kind.SHIPMENT, shipment, new Quote(shipment, world.amount(shipment)));
    } else if (message instanceof Debit debit) {
      context.send(Kind.PAYMENT, debit.shipment(), new Debited(debit.shipment(), debit.amount()));
    } else if (message instanceof Transfer transfer) {
      context.send(
          Kind.PAYMENT,
          transfer.shipment(),
          new Transferred(transfer.shipment(), transfer.attempt()));
    } else if (message instanceof CaptureAck ack) {
      hearAck(ack.shipment(), context);
    } else if (message instanceof Nudge nudge) {
      context.send(Kind.SHIPMENT, nudge.token(), new Nudge(nudge.token()));
    } else if (message instanceof Detour detour) {
      passOn(detour.token(), detour.left() - 1, context);
    } else if (message instanceof Inspect inspect) {
      vote(inspect.shipment(), inspect.round(), context);
    } else if (message instanceof Cancel cancel) {
      context.send(Kind.SHIPMENT, cancel.shipment(), new Cancelled(cancel.shipment()));
    } else if (message instanceof Permit permit) {
      publish(permit.shipment(), context);
      plan(permit.shipment(), context);
    } else if (message instanceof Rebook rebook) {
      plan(rebook.shipment(), context);
    } else if (message instanceof FindSlot find) {
      plan(find.shipment(), context);
    }
  }

  private void hearAck(long shipment, Context context) {
    if (Script.of(shipment) == Script.ACK_THROUGH_UNRELATED) {
      unannounced.add(shipment);
    } else if (Script.of(shipment) == Script.BONDED_ACK_BY_LEDGER) {
      context.send(Kind.SHIPMENT, shipment, new StillPaid(shipment));
    } else if (world.ackRoute(shipment) == World.AckRoute.BY_LEDGER) {
      tell(context, Kind.TRACKER, shipment, new Nudge(shipment));
    }
  }

  private void passOn(long token, int left, Context context) {
    if (left == 0) {
      context.send(Kind.SHIPMENT, token, new Detour(token, 0));
    } else {
      tell(
          context,
          TRAFFIC_READERS.get(left % TRAFFIC_READERS.size()),
          token + left,
          new Detour(token, left));
    }
  }

  private void vote(long shipment, int round, Context context) {
    Script script = Script.of(shipment);
    int office = script == Script.OFFICE_VOTES_TWICE ? Math.min(round, 2) : round;
    Answer answer = script == Script.ONE_OFFICE_REFUSES && round == 2 ? Answer.NO : Answer.YES;
    context.send(Kind.SHIPMENT, shipment, new Vote(shipment, round, office, answer));
  }

  private void publish(long shipment, Context context) {
    int notices =
        switch (Script.of(shipment)) {
          case ONE_NOTICE -> 1;
          case TWO_NOTICES -> 2;
          default -> 3;
        };
    for (int i = 0; i < notices; i++) {
      tell(context, Kind.TRACKER, shipment + i, new Notice(shipment));
    }
  }

  private void plan(long shipment, Context context) {
    long yard = world.hub(Kind.YARD, shipment);
    context.send(Kind.YARD, yard, new HoldSlot(shipment));
    if (Script.of(shipment) == Script.BAY_SOLD_BY_TWO_YARDS) {
      context.send(Kind.YARD, world.nextHub(yard), new Oversell(shipment));
    }
  }
}

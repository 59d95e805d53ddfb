package io.causeline.workload;

import io.causeline.workload.Message.Arrive;
import io.causeline.workload.Message.Arrived;
import io.causeline.workload.Message.AskReady;
import io.causeline.workload.Message.Book;
import io.causeline.workload.Message.Cancel;
import io.causeline.workload.Message.Cancelled;
import io.causeline.workload.Message.Capture;
import io.causeline.workload.Message.CaptureAck;
import io.causeline.workload.Message.ClaimClosed;
import io.causeline.workload.Message.Confirm;
import io.causeline.workload.Message.Delivered;
import io.causeline.workload.Message.Detour;
import io.causeline.workload.Message.FileClaim;
import io.causeline.workload.Message.FindSlot;
import io.causeline.workload.Message.GetQuote;
import io.causeline.workload.Message.Grant;
import io.causeline.workload.Message.Inspect;
import io.causeline.workload.Message.Invoice;
import io.causeline.workload.Message.LabelCopy;
import io.causeline.workload.Message.Nudge;
import io.causeline.workload.Message.Permit;
import io.causeline.workload.Message.Price;
import io.causeline.workload.Message.PrintLabel;
import io.causeline.workload.Message.Quote;
import io.causeline.workload.Message.Ready;
import io.causeline.workload.Message.Rebook;
import io.causeline.workload.Message.Recheck;
import io.causeline.workload.Message.Reconfirm;
import io.causeline.workload.Message.Refund;
import io.causeline.workload.Message.RequestRelease;
import io.causeline.workload.Message.Settle;
import io.causeline.workload.Message.SlotFound;
import io.causeline.workload.Message.StillPaid;
import io.causeline.workload.Message.Vacate;
import io.causeline.workload.Message.Vote;

/**
 * Leads one flow: booking, payment, clearance, release, transit and settlement. Each stage waits
 * for the one before, so a healthy flow keeps its order however the actors are scheduled.
 */
final class Shipment extends Actor {
  private static final int BOOKED = 1;
  private static final int PAID = 2;
  private static final int CONFIRMED = 4;

  /** The truck came to an incarnation that never saw the booking. */
  private static final int RECOVERING = 8;

  /** Twice the window in which a second confirmation would break a rule. */
  private static final long RECONFIRM_MS = 2_000;

  /** A confirmation that was lost with a node must not keep the run going for ever. */
  private static final int LOOKS_MAX = 15;

  Shipment(World world, long id) {
    super(world, id);
  }

  @Override
  public boolean defers(Message message) {
    return message instanceof AskReady
        ? !has(BOOKED)
        : message instanceof Arrive && has(BOOKED) && !has(PAID) && !Script.of(id).skipsAck();
  }

  @Override
  public void receive(Message message, Context context) {
    Script script = Script.of(id);
    if (message instanceof Book) {
      mark(BOOKED);
      meter(context);
      context.ask(Kind.PRICING, world.hub(Kind.PRICING, id), new GetQuote(id));
    } else if (message instanceof Quote quote) {
      context.send(
          Kind.PAYMENT, id, new Capture(id, new Price(quote.amount(), quote.amount() / 50)));
    } else if (message instanceof CaptureAck
        || message instanceof StillPaid
        || message instanceof Nudge) {
      boolean first = !has(PAID);
      mark(PAID);
      if (first && (has(RECOVERING) || !world.waitsForTruck(id))) {
        clear(script, context);
      }
    } else if (message instanceof Arrive) {
      if (has(BOOKED | PAID) || script.skipsAck()) {
        clear(script, context);
      } else {
        mark(RECOVERING);
        context.send(Kind.PAYMENT, id, new Recheck(id));
      }
    } else if (message instanceof Detour) {
      clearHere(script, context);
    } else if (message instanceof AskReady) {
      context.reply(Kind.GATEWAY, 0, new Ready(id));
    } else if (message instanceof Cancelled) {
      switch (script) {
        case REBOOKED_AFTER_CANCEL -> tell(context, Kind.PLANNER, id, new Rebook(id));
        case RELEASED_AFTER_CANCEL -> tell(context, Kind.PLANNER, id, new FindSlot(id));
        default -> settle(context);
      }
    } else if (message instanceof Vote vote) {
      if (vote.round() < (script == Script.ONE_OFFICE_REFUSES ? 4 : 3)) {
        inspect(vote.round() + 1, context);
      } else {
        tell(context, Kind.PLANNER, id, new Permit(id));
      }
    } else if (message instanceof Grant grant) {
      requestRelease(script, context);
      context.send(Kind.YARD, grant.yard(), new Vacate(grant.bay(), id));
    } else if (message instanceof SlotFound) {
      requestRelease(script, context);
    } else if (message instanceof Confirm) {
      confirmed(script, context);
    } else if (message instanceof Reconfirm) {
      context.send(Kind.DOCK, world.dock(world.truck(id)), new Reconfirm(id));
    } else if (message instanceof Arrived arrived) {
      arrived(script, arrived.looks(), context);
    } else if (message instanceof ClaimClosed) {
      settle(context);
    } else if (message instanceof Invoice || message instanceof Refund) {
      tell(context, Kind.TRACKER, id, new Delivered(id));
      context.stop();
    }
  }

  private void clear(Script script, Context context) {
    int hops = world.detourHops(id);
    if (hops == 0) {
      clearHere(script, context);
    } else {
      tell(context, Kind.PLANNER, id, new Detour(id, hops));
    }
  }

  private void clearHere(Script script, Context context) {
    meter(context);
    if (script == Script.LABEL_COPIED_FIRST) {
      context.send(Kind.ARCHIVE, id, new LabelCopy(id));
      context.send(Kind.PRINTER, 0, new PrintLabel(id));
    } else if (script == Script.LABEL_COPIED_LATE) {
      context.send(Kind.PRINTER, 0, new PrintLabel(id));
      context.send(Kind.ARCHIVE, id, new LabelCopy(id));
    }
    if (world.isCancelled(id)) {
      tell(context, Kind.PLANNER, id, new Cancel(id));
    } else if (world.needsPermit(id)) {
      inspect(1, context);
    } else {
      tell(context, Kind.PLANNER, id, new FindSlot(id));
    }
  }

  private void inspect(int round, Context context) {
    tell(context, Kind.CUSTOMS, id + round, new Inspect(id, round));
  }

  private void requestRelease(Script script, Context context) {
    if (script != Script.DELIVERED_UNCONFIRMED) {
      long truck = world.truck(id);
      context.send(Kind.DOCK, world.dock(truck), new RequestRelease(id, truck));
    }
    if (script == Script.DELIVERED_UNCONFIRMED || script == Script.REFUND_AFTER_CONFIRM) {
      startTransit(context);
    }
  }

  private void confirmed(Script script, Context context) {
    if (script == Script.CONFIRMED_AGAIN_LATER && !has(CONFIRMED)) {
      context.schedule(RECONFIRM_MS, new Reconfirm(id));
    } else if (script != Script.REFUND_AFTER_CONFIRM) {
      startTransit(context);
    }
    mark(CONFIRMED);
  }

  private void startTransit(Context context) {
    context.schedule(world.transitMs(id), new Arrived(id, 1));
  }

  private void arrived(Script script, int looks, Context context) {
    if (script == Script.REFUND_AFTER_CONFIRM && !has(CONFIRMED)) {
      if (looks < LOOKS_MAX) {
        context.schedule(world.transitMs(id), new Arrived(id, looks + 1));
      }
    } else if (world.hasClaim(id)) {
      context.send(Kind.CLAIM, id, new FileClaim(id));
    } else {
      settle(context);
    }
  }

  private void settle(Context context) {
    context.send(Kind.PAYMENT, id, new Settle(id));
  }
}

package io.causeline.workload;

import io.causeline.workload.Message.Acknowledge;
import io.causeline.workload.Message.AskReady;
import io.causeline.workload.Message.Capture;
import io.causeline.workload.Message.CaptureAck;
import io.causeline.workload.Message.Debit;
import io.causeline.workload.Message.Debited;
import io.causeline.workload.Message.Invoice;
import io.causeline.workload.Message.Nudge;
import io.causeline.workload.Message.Post;
import io.causeline.workload.Message.Ready;
import io.causeline.workload.Message.Recheck;
import io.causeline.workload.Message.Refund;
import io.causeline.workload.Message.Retry;
import io.causeline.workload.Message.Settle;
import io.causeline.workload.Message.StillPaid;
import io.causeline.workload.Message.Transfer;
import io.causeline.workload.Message.Transferred;

/** Captures a shipment's price, acknowledges it, and settles when the shipment has arrived. */
final class Payment extends Actor {
  private static final int ACKNOWLEDGED = 1;

  Payment(World world, long id) {
    super(world, id);
  }

  @Override
  public boolean defers(Message message) {
    return message instanceof AskReady && !has(ACKNOWLEDGED);
  }

  @Override
  public void receive(Message message, Context context) {
    Script script = Script.of(id);
    if (message instanceof Capture capture) {
      if (script == Script.ACK_BEFORE_DEBIT) {
        acknowledge(context);
      }
      meter(context);
      tell(context, Kind.BANK, id, new Debit(id, capture.price().amount()));
    } else if (message instanceof Debited debited) {
      tell(context, Kind.LEDGER, id, new Post(debited.amount()));
      debited(script, context);
    } else if (message instanceof Retry || message instanceof Acknowledge) {
      acknowledge(context);
    } else if (message instanceof Recheck) {
      if (has(ACKNOWLEDGED)) {
        context.send(Kind.SHIPMENT, id, new StillPaid(id));
      } else {
        tell(context, Kind.BANK, id, new Debit(id, world.amount(id)));
      }
    } else if (message instanceof AskReady) {
      context.reply(Kind.GATEWAY, 0, new Ready(id));
    } else if (message instanceof Settle) {
      if (script == Script.ACK_AFTER_RELEASE) {
        acknowledge(context);
      }
      tell(context, Kind.BANK, id, new Transfer(id, 1));
    } else if (message instanceof Transferred transferred) {
      transferred(script, transferred.attempt(), context);
    }
  }

  private void debited(Script script, Context context) {
    switch (script) {
      case ACK_BEFORE_DEBIT, ACK_AFTER_RELEASE -> {}
      case ACK_TOO_SLOW -> context.schedule(Script.TOO_SLOW_MS, new Acknowledge(id));
      case ACK_JUST_IN_TIME -> context.schedule(Script.JUST_IN_TIME_MS, new Acknowledge(id));
      case RETRY_TOO_SLOW -> failAndRetry(Script.TOO_SLOW_MS, context);
      case RETRY_JUST_IN_TIME -> failAndRetry(Script.JUST_IN_TIME_MS, context);
      default -> acknowledge(context);
    }
  }

  private void failAndRetry(long delayMs, Context context) {
    context.schedule(delayMs, new Retry(id));
    throw new Failure("the card network timed out");
  }

  private void acknowledge(Context context) {
    mark(ACKNOWLEDGED);
    CaptureAck ack = new CaptureAck(id);
    switch (Script.of(id)) {
      case ACK_TO_BUSY_ACTOR, ACK_THROUGH_UNRELATED, BONDED_ACK_BY_LEDGER ->
          tell(context, Kind.LEDGER, id, ack);
      case ACK_UNHEARD, ACK_AWAITED_OUTSIDE -> context.send(Kind.ARCHIVE, id, ack);
      default -> sendAck(ack, context);
    }
  }

  private void sendAck(CaptureAck ack, Context context) {
    World.AckRoute route = world.ackRoute(id);
    if (route == World.AckRoute.DIRECT) {
      context.send(Kind.SHIPMENT, id, ack);
    } else {
      tell(context, Kind.LEDGER, id, ack);
    }
    if (route == World.AckRoute.BESIDE_LEDGER) {
      tell(context, Kind.TRACKER, id, new Nudge(id));
    }
  }

  private void transferred(Script script, int attempt, Context context) {
    int attempts =
        switch (script) {
          case INVOICE_AT_STEP_3 -> 3;
          case INVOICE_AT_STEP_4 -> 4;
          default -> 1;
        };
    if (attempt < attempts) {
      tell(context, Kind.BANK, id, new Transfer(id, attempt + 1));
      return;
    }
    long amount = world.amount(id);
    if (script == Script.INVOICE_CORRECTED) {
      tell(context, Kind.LEDGER, id, new Invoice(id, amount + 1));
    }
    long billed = script == Script.WRONG_INVOICE ? amount + 1 : amount;
    context.send(
        Kind.SHIPMENT, id, world.isRefunded(id) ? new Refund(id, billed) : new Invoice(id, billed));
    context.stop();
  }
}

package io.causeline.workload;

import io.causeline.workload.Message.ClaimClosed;
import io.causeline.workload.Message.CloseClaim;
import io.causeline.workload.Message.FileClaim;
import io.causeline.workload.Message.Payout;

/** An insurance claim, which pays out and stops. */
final class Claim extends Actor {
  Claim(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    Script script = Script.of(id);
    if (message instanceof FileClaim) {
      if (script != Script.CLAIM_UNPAID) {
        tell(context, Kind.LEDGER, id, new Payout(id));
      }
      long delayMs =
          switch (script) {
            case CLAIM_TOO_SLOW -> Script.TOO_SLOW_MS;
            case CLAIM_JUST_IN_TIME -> Script.JUST_IN_TIME_MS;
            default -> 20;
          };
      context.schedule(delayMs, new CloseClaim(id));
    } else if (message instanceof CloseClaim) {
      context.send(Kind.SHIPMENT, id, new ClaimClosed(id));
      context.stop();
    }
  }
}

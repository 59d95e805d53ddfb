package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.UnknownCauses;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed messages of {@code AtLeastOnceDelivery}. A repeat is caused by the first send. A
 * journal keeps no stamp, so the causes of one that was recovered are unknown.
 */
public final class Redeliveries {
  /** The payload of a delivery that has not been sent since its recovery. */
  private static final Object RECOVERED = new Object();

  private Redeliveries() {}

  /** Notes that the running actor keeps a message. After each send it keeps a new copy. */
  public static void keep(Carrier delivery) {
    Frame frame = Frames.current().top();
    Activation activation = frame.activation();
    if (activation == null || frame.traced == null) {
      return;
    } else if (frame.traced.journal != null && frame.traced.journal.isRecovering()) {
      delivery.causelineCarry(Stamp.NONE, 0, RECOVERED);
    } else {
      activation.mark(delivery);
    }
  }

  /** Notes that its message is read, which is mostly to send it. */
  public static void takeUp(Carrier delivery) {
    Frame frame = Frames.current().top();
    Activation activation = frame.activation();
    if (activation == null
        || frame.traced == null
        || !(frame.traced.repeatsRecovered || isTick(frame))) {
      return;
    }
    if (delivery.causelinePayload() == RECOVERED) {
      frame.open();
      Stamps.copy(UnknownCauses.after(frame.context, frame.traced), delivery);
    }
    activation.returnTo(delivery, BuiltIn.TIMER);
  }

  /** Notes that the running actor has recovered all, and repeats what is unconfirmed. */
  public static @Nullable Frame beginAfterRecovery() {
    Frame frame = Frames.current().top();
    if (frame.activation() == null || frame.traced == null) {
      return null;
    }
    frame.traced.repeatsRecovered = true;
    return frame;
  }

  /** What it does next, as for {@code RecoveryCompleted}, has the recovery's own causes. */
  public static void endAfterRecovery(Frame frame) {
    if (frame.traced != null) {
      frame.traced.repeatsRecovered = false;
      frame.open();
      frame.activation.enterForMessage();
    }
  }

  private static boolean isTick(Frame frame) {
    return frame.payload != null && MessageClasses.isRedelivery(frame.payload);
  }
}

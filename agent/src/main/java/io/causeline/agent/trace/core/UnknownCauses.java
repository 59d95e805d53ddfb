package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;

/**
 * For something that was kept without its stamp, where the order is known all the same. An unknown
 * past would cost every verdict on order too. So it passes an actor that hides only causes, and
 * that serves once, so that it orders nothing.
 */
public final class UnknownCauses {
  private UnknownCauses() {}

  /** A send that comes after what the context has entered, and that any of its past may cause. */
  public static Carrier after(Context context, TracedActor keeper) {
    Recorder recorder = Node.recorder();
    recorder.send(context, BuiltIn.REQUEST);
    long record = context.stampId();
    long tick = context.stampBits();
    context.push();
    try {
      recorder.step(context, keeper.newPart(), BuiltIn.REQUEST, record, tick);
      recorder.send(context, BuiltIn.REQUEST);
      OwnCarrier sent = new OwnCarrier();
      sent.causelineCarry(context.stampId(), context.stampBits(), null);
      return sent;
    } finally {
      context.pop();
    }
  }
}

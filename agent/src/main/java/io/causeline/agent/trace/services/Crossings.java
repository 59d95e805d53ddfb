package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;
import org.jspecify.annotations.Nullable;

/** Records a crossing's write or read as part of whatever a frame is doing. */
final class Crossings {
  private Crossings() {}

  /** Records a write, and puts its stamp on {@code out}. */
  static void write(
      Frame frame, Transport transport, @Nullable String place, long requestClock, OwnCarrier out) {
    Context context = frame.context;
    if (frame.isRecorded()) {
      frame.untouchedRequest = false;
      frame.open();
      Node.recorder().crossings().write(context, transport, place, requestClock);
    } else {
      // The framework's own actor has no records, so a strand takes on the past of what it does.
      frame.sendBuiltIn(BuiltIn.REQUEST, out);
      context.push();
      try {
        if (!Stamps.hasNoPast(out.record, out.tick)) {
          Node.recorder().strand(context, null, BuiltIn.REQUEST, out.record, out.tick);
        }
        Node.recorder().crossings().write(context, transport, place, requestClock);
      } finally {
        context.pop();
      }
    }
    out.causelineCarry(context.stampId(), context.stampBits(), null);
  }

  /**
   * Records a read in a frame that is recorded.
   *
   * @param traced whether it is known to cause what the frame goes on to do
   */
  static void read(Frame frame, Read read, boolean traced) {
    frame.untouchedRequest = false;
    frame.open();
    Node.recorder().crossings().read(frame.context, read, traced);
  }
}

package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records a crossing's write or read as part of whatever a frame is doing. */
public final class Crossings {
  private Crossings() {}

  /** Records a write, and puts its stamp on {@code out}. */
  public static void write(
      Frame frame,
      Transport transport,
      @Nullable String place,
      long requestClock,
      long address,
      OwnCarrier out) {
    if (frame.isRecorded()) {
      frame.untouchedRequest = false;
      frame.continuation.beforeAct();
      frame.open();
      Context context = frame.context;
      Node.recorder().crossings().write(context, transport, place, requestClock, address);
      out.causelineCarry(context.stampId(), context.stampBits(), null);
    } else {
      // The framework's own actor has no records, so a strand takes on the past of what it does.
      frame.sendBuiltIn(BuiltIn.REQUEST, out);
      writeAfter(out, transport, place, requestClock, address, out);
    }
  }

  /** The same on a strand of its own, which receives a send of {@link BuiltIn#REQUEST}. */
  public static void writeAfter(
      OwnCarrier send,
      Transport transport,
      @Nullable String place,
      long requestClock,
      long address,
      OwnCarrier out) {
    Context context = Frames.current().context;
    context.push();
    try {
      if (!Stamps.hasNoPast(send.record, send.tick)) {
        Node.recorder().strand(context, null, BuiltIn.REQUEST, send.record, send.tick);
      }
      Node.recorder().crossings().write(context, transport, place, requestClock, address);
    } finally {
      context.pop();
    }
    out.causelineCarry(context.stampId(), context.stampBits(), null);
  }

  /**
   * Records that a frame, which is recorded, has an element that another has read.
   *
   * @param read gives the read with its age at the time of the record
   */
  public static void readAgain(Frame frame, Supplier<Read> read) {
    look(frame, () -> Node.recorder().crossings().readAgain(frame.context, read.get()));
  }

  /** Records a read. A handler may look and then stash its message, so this settles no step. */
  public static void look(Frame frame, Runnable record) {
    frame.untouchedRequest = false;
    if (!frame.activation.postpone(record)) {
      frame.open();
      record.run();
    }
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

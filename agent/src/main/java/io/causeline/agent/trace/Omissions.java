package io.causeline.agent.trace;

import io.causeline.agent.trace.Messages.Kind;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.EventKind;
import io.causeline.wire.Unrecorded;
import org.jspecify.annotations.Nullable;

/** Shows the recorder each event that may be {@link Unrecorded}, in case a rule names it. */
public final class Omissions {
  private Omissions() {}

  /** Notes an event of the frame's actor, for the message and each wrapper around its content. */
  @DontInline
  static void note(Frame frame, EventKind event, Object message) {
    for (Object layer = message; layer != null; layer = inside(layer)) {
      if (Messages.kindOf(layer) == Kind.APPLICATION) {
        return;
      }
      Node.recorder().omit(frame.context, frame.owner(), event, layer.getClass());
    }
  }

  /** Notes that the running actor is told something that is no step, and that no actor has sent. */
  public static void told(Class<?> type) {
    Frame frame = Frames.current().top();
    if (frame.activation() != null) {
      Node.recorder().omit(frame.context, null, EventKind.SEND, type);
      Node.recorder().omit(frame.context, frame.cell, EventKind.RECEIVE, type);
    }
  }

  private static @Nullable Object inside(Object message) {
    return Messages.kindOf(message) == Kind.WRAPPER ? Messages.contentOf(message) : null;
  }
}

package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.services.Call;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.ElementCauses;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The stream of one response or WebSocket, with its substreams. It is recorded as an actor of its
 * own, whose first step receives its route's answer. The {@link ServedConnection} comes after it,
 * but only brings it what the other end does, and the server's start and end.
 */
public final class ResponseBody {
  final StreamActor actor;
  private final ServedConnection connection;

  /** Null for a WebSocket, whose messages are no crossings. */
  private @Nullable Call call;

  private boolean isBeingMade;

  /** What the connection has told it since it last ran. */
  private boolean closed;

  private boolean hasInput;

  /** The connection's message and its own record, when it last gave the connection anything. */
  private long gaveInMessage = -1;

  private long gaveAtRecord;

  ResponseBody(ServedConnection connection, Carrier answer) {
    this.connection = connection;
    TracedActor traced = connection.actor.traced.newPart();
    Stamps.copy(answer, traced);
    actor = StreamActor.ofBody(traced, connection, this);
  }

  public void sendIn(@Nullable Call response) {
    call = response;
  }

  /** Starts on its first step, in which its stream is made. */
  Frame begin() {
    Frame frame = actor.enterFirstStep();
    isBeingMade = true;
    if (connection.binding != null) {
      Waits.follow(frame, connection.binding);
    }
    return frame;
  }

  /** Ends that step. The response's headers leave only after it. */
  public static void endMaking(Frame frame) {
    try {
      ResponseBody body = running();
      if (body != null) {
        body.isBeingMade = false;
        body.write();
      }
    } finally {
      Frame.leave(frame);
    }
  }

  /** Gives a new substream to the running body, if there is one. */
  public static void adopt(StreamPart shell) {
    ResponseBody body = running();
    if (body != null) {
      ((Holder) shell).causelineHold(body);
      if (body.isBeingMade) {
        shell.causelineFollowed(StreamActor.causesOf(body.actor.traced));
      }
    }
  }

  private static @Nullable ResponseBody running() {
    StreamActor actor = StreamActor.running();
    return actor == null ? null : actor.body;
  }

  /** Stamps a callback that it gives to another body, or to the connection. */
  void send(Object event, boolean toConnection) {
    if (!toConnection) {
      HandOvers.give((Carrier) event);
    } else if (gaveInMessage != connection.messages || gaveAtRecord != actor.traced.latest) {
      // One exit stands for all the chunks until its next record, so it is for no one element.
      ElementCauses inHand = actor.inHand();
      actor.take(null);
      write();
      HandOvers.give((Carrier) event);
      actor.take(inHand);
      gaveInMessage = connection.messages;
      gaveAtRecord = actor.traced.latest;
    }
  }

  private void write() {
    if (call != null) {
      call.write();
    }
  }

  /** Notes a callback that the connection gives it. Demand tells of nothing. */
  void expect(Object event) {
    String signal = ServedConnection.nameOfValue(event);
    if (!signal.contains(".SubSink$")) {
      hasInput = true;
      closed |= !signal.endsWith("$OnNext");
    }
  }

  /** Notes that the connection cancels it through this sink, which must not pass on its past. */
  public void cancel(Carrier sink) {
    sink.causelineCarry(Stamp.NONE, Stamps.NO_PAST, BuiltIn.ELEMENT);
    closed = true;
  }

  /** Records what the connection has told it. Call it before its stages run. */
  void catchUp() {
    Frame frame = Frames.current().top();
    if (hasInput) {
      hasInput = false;
      frame.open();
      Node.recorder().crossings().outside(frame.context);
    }
    if (closed) {
      closed = false;
      if (call != null) {
        call.read();
      }
      if (connection.termination != null) {
        Waits.follow(frame, connection.termination);
      }
    }
  }

  /** Starts on the abortion of a stream. A body then follows whoever has stopped the actor. */
  public static @Nullable Frame beginAbort(Holder shell) {
    Frame outer = Frames.current().top();
    Frame frame = ServedConnection.enter(shell);
    if (frame != null && shell.causelineHeld() instanceof ResponseBody) {
      Waits.follow(frame, new Completion(outer.record, outer.tick, 0, null, "", null));
    }
    return frame;
  }

  /** Leaves a stream, and the frame that was entered for it. */
  public static void leave(Holder shell, @Nullable Frame frame, boolean ended) {
    ResponseBody body = ended && shell.causelineHeld() instanceof ResponseBody own ? own : null;
    Completion end;
    try {
      end = body == null ? null : Frames.current().top().pastSoFar();
    } finally {
      Frame.leave(frame);
    }
    if (body != null && end != null) {
      body.connection.follow(end);
    }
  }
}

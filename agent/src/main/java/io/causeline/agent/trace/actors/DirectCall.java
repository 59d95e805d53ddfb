package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import java.util.Objects;

/** In place of the envelope of a message that a test hands straight to an actor. */
public final class DirectCall extends OwnCarrier implements Parcel {
  private final Object message;

  private DirectCall(Object message) {
    this.message = message;
  }

  /** Sends the message, and enters the actor behind this reference to handle it. */
  public static Frame begin(Object reference, Object message) {
    Object actorCell = Objects.requireNonNull(Reflect.call(reference, "underlying"));
    DirectCall call = new DirectCall(message);
    Frames.current().top().send(message, call);
    return Arrivals.receiveInFrame((ActorHolder) actorCell, call);
  }

  @Override
  public Object causelineMessage() {
    return message;
  }
}

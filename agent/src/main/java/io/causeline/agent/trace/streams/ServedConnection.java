package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Divides the actor of a server's connection among its responses. That actor comes after all of its
 * routes and those of closed connections, as the server's end must. A response's stream runs in it
 * too, but comes after its own route alone. So each is a {@link ResponseBody}.
 */
public final class ServedConnection {
  private static final int SWITCHING_PROTOCOLS = 101;

  private static final ClassFacts<Boolean> IS_FOR_SHELL =
      ClassFacts.from(
          type -> Framework.isA(type, "stream.impl.fusing.ActorGraphInterpreter$BoundaryEvent"));

  /** The start of each connection's server, by the connection's actor. */
  private static final IdentityTable<Completion> BINDINGS = new IdentityTable<>();

  /** A body on its way from its route to the renderer. The key is its entity, or a copy of that. */
  private static final class Awaited extends OwnCarrier {
    Object key;

    Awaited(Object key) {
      this.key = key;
    }
  }

  final StreamActor actor;
  final @Nullable Completion binding;

  /** Any thread may add to this. All else belongs to the connection's actor. */
  private final Queue<Awaited> awaited = new ConcurrentLinkedQueue<>();

  private @Nullable ResponseBody next;

  /** How many messages the actor has taken, for itself and for its bodies. */
  long messages;

  /** The request to terminate the server, once it has come. */
  @Nullable Completion termination;

  public ServedConnection(StreamActor actor) {
    this.actor = actor;
    binding = BINDINGS.get(actor.traced);
  }

  /** The connection that is calling its handler. HTTP/2 does that in a task. */
  public static @Nullable ServedConnection calling() {
    return Frames.current().top().owner() instanceof TracedActor owner
            && owner.elements instanceof StreamActor actor
        ? actor.serve()
        : null;
  }

  /** Null unless the thread runs a connection's own stages. */
  public static @Nullable ServedConnection running() {
    StreamActor actor = StreamActor.running();
    return actor == null || actor.body != null ? null : actor.connection;
  }

  public static void noteSpawn(@Nullable TracedActor spawner, TracedActor child) {
    if (spawner != null && spawner.elements instanceof StreamActor from && from.binding != null) {
      BINDINGS.update(child, none -> from.binding);
    }
  }

  /** Who takes this message: the actor, or one of the bodies that it runs. */
  StreamActor take(Parcel envelope) {
    messages++;
    Object message = envelope.causelineMessage();
    StreamActor taker = IS_FOR_SHELL.get(message.getClass()) ? ownerOfEvent(message) : actor;
    // Of all the connection's callbacks, only this one is given a deadline.
    if (taker == actor
        && message instanceof StreamPart
        && nameOfValue(message).equals("scala.concurrent.duration.FiniteDuration")) {
      termination =
          new Completion(envelope.causelineRecord(), envelope.causelineTick(), 0, null, "", null);
    }
    return taker;
  }

  /** The class of what a stage's callback is given. */
  static String nameOfValue(Object callback) {
    Object value = Reflect.callNullable(callback, "evt");
    return value == null ? "" : value.getClass().getName();
  }

  private StreamActor ownerOfEvent(Object event) {
    return ownerOf((Holder) Reflect.call(event, "shell"));
  }

  private StreamActor ownerOf(Holder shell) {
    return shell.causelineHeld() instanceof ResponseBody body ? body.actor : actor;
  }

  /** Notes that the running code answers a request with this. */
  public void answer(Object response) {
    if (hasStream(response)) {
      Awaited body = new Awaited(Reflect.call(response, "entity"));
      Frames.current().top().sendBuiltIn(BuiltIn.COMPLETION, body);
      awaited.add(body);
    }
  }

  /** Notes that the server has put a body into something else. */
  public void rename(Object body, Object wrapped) {
    Awaited known = find(body);
    if (known != null) {
      known.key = wrapped;
    }
  }

  /**
   * Notes that HTTP/1 renders this next. Returns whether it has a handler's stream.
   *
   * @param ofFunction false if it may be an element of the application's flow, and belong to that
   */
  public boolean render(Object response, boolean ofFunction) {
    Awaited known = hasStream(response) ? find(Reflect.call(response, "entity")) : null;
    // The server's own switch is to HTTP/2, whose stream is the connection's.
    expect(known, ofFunction && !isStrict(response));
    return known != null;
  }

  /** The same for one of HTTP/2's streams. */
  public void renderHttp2(Object stream) {
    expect(find(stream), (Boolean) Reflect.call(stream, "data", "isRight"));
  }

  /** A body that no handler gave, as at a time-out, has an unknown past. */
  private void expect(@Nullable Awaited known, boolean streamed) {
    if (known != null) {
      awaited.remove(known);
      next = new ResponseBody(this, known);
    } else {
      next = streamed ? new ResponseBody(this, new OwnCarrier()) : null;
    }
  }

  private @Nullable Awaited find(Object key) {
    for (Awaited body : awaited) {
      if (body.key == key) {
        return body;
      }
    }
    return null;
  }

  /** The body that is being rendered, until its stream is made. */
  public @Nullable ResponseBody next() {
    return next;
  }

  /** Starts on the making of a substream, which already runs the application's functions. */
  public @Nullable Frame beginSubstream() {
    ResponseBody body = next;
    next = null;
    return body == null ? null : body.begin();
  }

  /** Enters whoever runs this stream, unless that is running already. */
  public static @Nullable Frame enter(Holder shell) {
    StreamActor running = StreamActor.running();
    ServedConnection served = running == null ? null : running.connection;
    if (served == null) {
      return null;
    }
    StreamActor owner = served.ownerOf(shell);
    Frame frame = owner == running ? null : owner.enterWithNoStep(served.messages);
    if (owner.body != null) {
      owner.body.catchUp();
    }
    return frame;
  }

  /** Puts the connection after a body that has ended. */
  void follow(Completion end) {
    Frame frame = StreamActor.running() == actor ? null : actor.enterWithNoStep(messages);
    try {
      Waits.follow(Frames.current().top(), end);
    } finally {
      Frame.leave(frame);
    }
  }

  /** Stamps a callback if it passes between two parts of one connection, and says if it does. */
  public static boolean passBetweenParts(Object event) {
    StreamActor from = event instanceof StreamPart ? StreamActor.running() : null;
    ServedConnection served = from == null ? null : from.connection;
    if (from == null || served == null) {
      return false;
    }
    StreamActor to = served.ownerOfEvent(event);
    if (to == from) {
      return false;
    } else if (from.body != null) {
      from.body.send(event, to.body == null);
    } else if (to.body != null) {
      to.body.expect(event);
    }
    ((StreamPart) event).causelineFollowed(StreamActor.causesOf((Carrier) event));
    return true;
  }

  private static boolean hasStream(Object response) {
    return !isStrict(response)
        || (Integer) Reflect.call(response, "status", "intValue") == SWITCHING_PROTOCOLS;
  }

  private static boolean isStrict(Object response) {
    return (Boolean) Reflect.call(response, "entity", "isStrict");
  }
}

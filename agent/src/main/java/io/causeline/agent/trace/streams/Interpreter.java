package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.ElementCauses;
import io.causeline.recorder.fields.StoredField;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the agent keeps with the interpreter of one stream. An actor may run several. */
public final class Interpreter {
  private record Finder(Object companion, Method current) {}

  private static final ClassFacts<Finder> FINDERS = ClassFacts.from(Interpreter::finderBeside);

  private static final ClassFacts<Boolean> IS_SOCKET =
      ClassFacts.from(
          type -> Framework.isA(type, "stream.impl.io.TcpConnectionStage$TcpStreamLogic"));

  /** Scala gives the field a prefix where an inner class reads it. */
  private static final ClassFacts<StoredField> REMOTE_ADDRESS =
      Reflect.field(name -> name.endsWith("remoteAddress"));

  /** Each accepted connection's own end, by the object that its stage has for the other end. */
  private static final IdentityTable<Object> LOCAL_ADDRESSES = new IdentityTable<>();

  private boolean hasOutsideSource;
  private boolean fetchesForPlugin;
  private long markedTurn;
  private @Nullable HttpConnection connection;

  private Interpreter() {}

  /** Notes the stages of a stream that starts. Artery's run in no recorded actor. */
  public static void start(Holder interpreter, Object[] stages) {
    StreamActor actor = StreamActor.running();
    if (actor != null && StreamSources.anyListens(stages)) {
      actor.binding = Frames.current().top().pastSoFar();
    }
    if (Frames.current().top().mode == Frame.Mode.ACTOR && StreamSources.anyIsOutside(stages)) {
      Interpreter started = of(interpreter);
      started.fetchesForPlugin = StreamSources.fetchesForPlugin(stages);
      started.hasOutsideSource = !started.fetchesForPlugin;
    }
  }

  /** Notes an inner source whose elements the running stage takes itself, with no substream. */
  public static void inline(Object source) throws ReflectiveOperationException {
    StreamStage stage = StreamStage.running();
    if (stage != null && StreamSources.isOutsideUnrun(source)) {
      stage.take(ElementCauses.UNKNOWN);
      Interpreter own = of(Objects.requireNonNull(running(source)));
      own.hasOutsideSource = true;
      own.run();
    }
  }

  /** Whether the running stream is a journal's plugin's own, and hands the application nothing. */
  public static boolean isFetching(Object ofFramework) throws ReflectiveOperationException {
    Holder running = running(ofFramework);
    return running != null
        && running.causelineHeld() instanceof Interpreter known
        && known.fetchesForPlugin;
  }

  /** Notes that the stream is about to move its elements. */
  public void run() {
    if (hasOutsideSource) {
      Frame frame = Frames.current().top();
      if (frame.mode == Frame.Mode.ACTOR && markedTurn != frame.turn()) {
        markedTurn = frame.turn();
        frame.open();
        Node.recorder().crossings().outside(frame.context);
      }
    }
  }

  /** The HTTP connection of the running stream, or null if the thread runs none. */
  public static @Nullable HttpConnection runningConnection(Object ofFramework)
      throws ReflectiveOperationException {
    Holder running = running(ofFramework);
    return running == null ? null : of(running).connection();
  }

  /** The same, but null too if no HTTP has passed through that stream. */
  public static @Nullable HttpConnection knownConnection(Object ofFramework)
      throws ReflectiveOperationException {
    Holder running = running(ofFramework);
    return running != null && running.causelineHeld() instanceof Interpreter known
        ? known.connection
        : null;
  }

  public static void noteAccepted(Object local, Object remote) {
    LOCAL_ADDRESSES.update(remote, none -> local);
  }

  /** This end of the running stream's connection. Null unless it has exactly one. */
  public static @Nullable Object localAddress(Object ofFramework)
      throws ReflectiveOperationException {
    Object remote = null;
    for (Object stage :
        (Object[]) Reflect.call(Objects.requireNonNull(running(ofFramework)), "logics")) {
      // A stage that has ended is null.
      if (stage != null && IS_SOCKET.get(stage.getClass())) {
        if (remote != null) {
          return null;
        }
        remote = REMOTE_ADDRESS.get(stage.getClass()).in(stage);
      }
    }
    return remote == null ? null : LOCAL_ADDRESSES.get(remote);
  }

  /** Whether the running stage is a route's, and no code of the application's gets its response. */
  public static boolean runsLastRoute(Object ofFramework) throws ReflectiveOperationException {
    Holder running = running(ofFramework);
    return running != null && StreamSources.isLastRoute(Reflect.call(running, "activeStage"));
  }

  private static @Nullable Holder running(Object ofFramework) throws ReflectiveOperationException {
    Finder finder = FINDERS.get(ofFramework.getClass());
    return (Holder) finder.current.invoke(finder.companion);
  }

  private HttpConnection connection() {
    if (connection == null) {
      connection = new HttpConnection();
    }
    return connection;
  }

  private static Interpreter of(Holder interpreter) {
    if (interpreter.causelineHeld() instanceof Interpreter known) {
      return known;
    }
    Interpreter made = new Interpreter();
    interpreter.causelineHold(made);
    return made;
  }

  private static Finder finderBeside(Class<?> type) {
    Object companion = Loaders.frameworksObject(type, "stream.impl.fusing.GraphInterpreter");
    try {
      return new Finder(companion, companion.getClass().getMethod("currentInterpreterOrNull"));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("currentInterpreterOrNull", e);
    }
  }
}

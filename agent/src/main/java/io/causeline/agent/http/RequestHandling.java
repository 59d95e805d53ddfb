package io.causeline.agent.http;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.trace.services.Addresses;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Listeners;
import io.causeline.agent.trace.services.Methods;
import io.causeline.agent.trace.services.StampHeaders;
import io.causeline.agent.trace.streams.HttpConnection;
import io.causeline.agent.trace.streams.Interpreter;
import io.causeline.agent.trace.streams.ServedConnection;
import io.causeline.agent.trace.streams.StreamActor;
import java.lang.reflect.Method;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One run of a server's function from an HTTP request to a response, or to a future of one. */
public final class RequestHandling {
  private static final Listeners FUNCTIONS = new Listeners("scala.Function1");

  /** Scala's {@code Future.transform}, and the context that runs a callback where it stands. */
  private record Futures(Method transform, Object sameThread) {}

  /** Empty for a class that is no future. */
  private static final ClassFacts<Optional<Futures>> FUTURES =
      ClassFacts.from(RequestHandling::futuresOf);

  private final Call call;
  private final Frame frame;
  private final boolean isLast;
  private @Nullable HttpConnection connection;

  /** Null if the server is no stream, or the application's own stages get the response first. */
  private @Nullable ServedConnection served;

  /**
   * Starts the run.
   *
   * @param stamp the header that came with the request
   * @param address the server's end of its connection, as a code
   * @param isLast whether the response goes straight to the server. Otherwise a stamp would leave
   *     out whatever the application's later stages wait for
   */
  public RequestHandling(@Nullable String stamp, long address, boolean isLast) {
    this.isLast = isLast;
    call = Call.serve(Call.Protocol.HTTP, stamp);
    call.takeAt(address);
    frame = call.beginRead();
  }

  private static RequestHandling onConnection(
      @Nullable HttpConnection connection, Object request, @Nullable String stamp, boolean isLast)
      throws ReflectiveOperationException {
    if (connection == null || stamp == null) {
      return new RequestHandling(stamp, 0, isLast);
    }
    long address = Addresses.own(Interpreter.localAddress(request));
    RequestHandling run = new RequestHandling(stamp, address, isLast);
    connection.noteLinked(run.call);
    return run;
  }

  /** Starts on a request of Pekko HTTP. Returns that without its stamp, and the run. */
  public static Object[] ofFunction(Object request) throws ReflectiveOperationException {
    HttpConnection connection = Interpreter.knownConnection(request);
    String stamp = StampHeaders.ofPekko(request);
    Object bare = stamp == null ? request : StampHeaders.inPekko(request, null);
    if (connection != null) {
      stamp = stamp == null ? connection.takeStamp() : stamp;
      connection.noteHandler();
    }
    ServedConnection served = ServedConnection.calling();
    RequestHandling run = onConnection(connection, request, stamp, true);
    run.connection = connection;
    run.served = served;
    return new Object[] {bare, run};
  }

  /** Starts on a request that has reached a route, which is served as a flow. */
  public static RequestHandling ofFlow(Object request) throws ReflectiveOperationException {
    HttpConnection connection = Interpreter.knownConnection(request);
    ServedConnection served =
        Interpreter.runsLastRoute(request) ? ServedConnection.calling() : null;
    RequestHandling run =
        onConnection(
            connection, request, connection == null ? null : connection.takeStamp(), false);
    run.served = served;
    return run;
  }

  /**
   * Ends the run. The exit must be recorded before the server can see the response, and a future
   * runs its callbacks in any order. So the server gets a future that waits for the exit.
   *
   * @param result null if the function has thrown, which is answered too
   * @return what the server gets instead, or null for the result itself
   */
  public @Nullable Object end(@Nullable Object result) throws ReflectiveOperationException {
    try {
      Futures futures = result == null ? null : FUTURES.get(result.getClass()).orElse(null);
      if (result != null && futures != null) {
        if (stampsResponse() || !(Boolean) Reflect.call(result, "isCompleted")) {
          Object respond = FUNCTIONS.make(futures.transform.getDeclaringClass(), this::respond);
          return futures.transform.invoke(result, respond, futures.sameThread);
        }
        Waits.read(result);
        Object outcome = Reflect.orNull(Reflect.call(result, "value"));
        return send(outcome == null ? null : responseIn(outcome));
      }
      return send(result);
    } finally {
      leave();
    }
  }

  /** A response that is ready at once brings the stream no callback to put it after this run. */
  private void leave() {
    Completion past;
    try {
      past = !isLast || served != null ? frame.pastSoFar() : null;
    } finally {
      Frame.leave(frame);
    }
    if (past != null) {
      Waits.follow(Frames.current().top(), past);
      StreamActor stream = StreamActor.running();
      if (stream != null && served == null) {
        stream.addCause(past);
      }
    }
  }

  private @Nullable Object respond(Object function, Method method, Object[] arguments)
      throws Throwable {
    if (!method.getName().equals("apply")) {
      Method ofObject = Object.class.getMethod(method.getName(), method.getParameterTypes());
      return Listeners.forward(this, ofObject, arguments);
    }
    Object result = arguments[0];
    try {
      Object stamped = send(responseIn(result));
      return stamped == null ? result : Methods.call(result, "copy", stamped);
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
      return result;
    }
  }

  private static @Nullable Object responseIn(Object outcome) {
    return MessageClasses.isFailure(outcome) ? null : Reflect.callNullable(outcome, "get");
  }

  private boolean stampsResponse() {
    return isLast && call.isStamped();
  }

  /** Records the exit. Returns the response with its stamp, or null if it gets none. */
  private @Nullable Object send(@Nullable Object response) {
    if (response != null && connection != null) {
      connection.noteHandled(response);
    }
    if (response != null && served != null) {
      served.answer(response);
    }
    if (response == null || !stampsResponse()) {
      call.write();
      return null;
    } else if (Framework.owns(response.getClass())) {
      boolean whole = (Boolean) Reflect.call(response, "entity", "isStrict");
      return StampHeaders.inPekko(response, call.respond(whole));
    }
    StampHeaders.putInNetty(response, call.respond(StampHeaders.isWholeInNetty(response)));
    return response;
  }

  private static Optional<Futures> futuresOf(Class<?> type) {
    Class<?> future = Loaders.classBeside(type, "scala.concurrent.Future");
    if (!future.isAssignableFrom(type)) {
      return Optional.empty();
    }
    String context = "scala.concurrent.ExecutionContext";
    try {
      Method transform =
          future.getMethod(
              "transform",
              Loaders.classBeside(type, "scala.Function1"),
              Loaders.classBeside(type, context));
      return Optional.of(
          new Futures(transform, Loaders.objectBeside(type, context + "$parasitic")));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("transform", e);
    }
  }
}
